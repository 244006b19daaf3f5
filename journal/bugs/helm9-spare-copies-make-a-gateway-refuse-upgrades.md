# helm9: spare copies make a gateway refuse upgrades

**Who found it.** The model tester `helm`, on the unchanged programs of `2e17df333`.

**How it showed.** The gateway refuses every release: "it would take over a quarter of the card's free room". Nothing waits on its card. No order can cure that.

**What it takes.** Default settings, once the card has filled with spare copies. At 40 MB a day, an 8 GB card does so in under a year.

**What it breaks.** P152, Q22.

**Cause, from reading that commit.** `node/src/upgrade/need.rs:99` goes by free room, so no program of over 16 MiB fits. `node/src/orders/inbox.rs:67` does the same for `send`.

**Fix.** A release and a sent file are both held against [the one function for free room](../free-room.md), which counts spare copies. Those make way before the patch or the file is fetched, and before the program is written.

**Cost.** A gateway loses its oldest spare copies a little sooner.

**Test.** Its script in `testing/known/settled`.

**Gateways that run the old program** cannot take this fix by themselves. No build is small enough, but [a release of 351 bytes](../../experiments/room-by-release/README.md) can give them a `disk-budget` first.
