# helm9: spare copies make a gateway refuse upgrades

**Who found it.** The model tester `helm`, on the unchanged programs of `2e17df333`.

**How it showed.** The gateway refuses every release: "it would take over a quarter of the card's free room". Nothing waits on its card. No order can cure that.

**What it takes.** Default settings, once the card has filled with spare copies. At 40 MB a day, an 8 GB card does so in under a year.

**What it breaks.** P152, Q22.

**Cause, from reading that commit.** `node/src/upgrade/need.rs:99` goes by free room, so no program of over 16 MiB fits. `node/src/orders/inbox.rs:67` does the same for `send`.

**A fix to try.** The same.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
