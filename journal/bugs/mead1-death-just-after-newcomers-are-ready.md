# mead1: a death just after newcomers are ready stops confirmations

**Who found it.** A model that attacked the last fixes, with random growths and faults on real processes. It is a regression from the fix of pool4.

**How it showed.** A mesh of three had admitted two more, which were ready a second after their start. One of the three was killed 1, 2 or 4 seconds after that start, and `sync` still exited 3 a minute and a half later. Reads went on. A kill after 8 seconds did no harm. Before that fix, none of these did.

**Cause.** `propose` now waits to hear that the newcomers are sure. By reading, that comes with their next heartbeat. Until the hand-over, a write is announced only if all three of the old list hear of it.

**Fix.** A newcomer says `ready` only [once it is on the list](../founding.md#a-newcomer-is-ready-once-it-is-on-the-list).

**Test.** Its script in `testing/known/settled`.
