# tide11: two admins each counted on the archive that the other removed

**Who found it.** A model that tested removals and shares, on real processes.

**How it showed.** Two admins each retired one of four archives within a second. Both commands succeeded, and going on took the recovery phrase.

**Cause.** `remove` checked and then signed, and no other laptop heard of it before that.

**Fix.** It first [announces a notice](../removals-take-turns.md), and then looks for another admin's.

**What is left.** A removal with `--force` that may be of a thief, or has no link, waits for nothing, so it neither gives a notice nor heeds one.

**Cost.** One more record and two more roll calls for each plain removal of archives.

**Test.** Its script in `testing/known/settled`.
