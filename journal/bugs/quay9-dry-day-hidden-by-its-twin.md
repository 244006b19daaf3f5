# quay9: one gauge's dry day was hidden by another's

**Who found it.** A model that tested the newest fixes.

**How it showed.** Two logs had equal rows, sizes and times, and were rotated each night. Four days of six were listed.

**Cause.** A reader took any file with an aside one's time and size for that one, moved unseen.

**Fix.** A file of the same disk counts only if it began after the other had lost its name. Before that, the gateway had a cursor for each. The model's seed 485 showed one exception: a file that a later run finds, and of which it says that it does not know. So a twin is still hidden if the gateway is killed between saving the two whole tables.

**Test.** Its script in `testing/known/settled`.
