# reef1: a removal that was called off landed later

**Who found it.** A model that tested the newest fixes, on real processes.

**How it showed.** A laptop lost its link just after it had signed an archive's removal. Another admin ran `drain --undo`, as the error advised, and removed a second archive. The first removal then arrived, and two archives of four were left.

**Cause.** Any admin could end a [notice](../removals-take-turns.md), though only its author knows whether anything was signed.

**Fix.** Another admin's `--undo` now only ends the wait. The notice's archives count as gone in that admin's checks until its author ends it. To void a removal whose notice was ended unseen would have changed who is in, on which earlier programs must agree.

**Cost.** Where the mesh cannot spare both, the second removal needs the first laptop, or the first archive's removal, or `--force`.

**Test.** `reef1` in `testing/known/settled`.
