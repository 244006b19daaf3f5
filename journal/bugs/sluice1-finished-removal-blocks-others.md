# sluice1: a finished removal blocked others once its archive was back

**Who found it.** A model that attacked the newest fixes, on real processes.

**How it showed.** After a removal, and a restatement that brought that archive back, other admins could remove no archive. [reef1](reef1-called-off-removal-lands.md)'s fix had taken away the cure.

**Cause.** A notice counted as ended only while its archives were out.

**Fix.** It has also ended for each archive that its author has since removed, whatever became of that removal.

**Test.** `sluice1` in `testing/known/settled`.
