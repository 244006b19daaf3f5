# bank6: a copy that keeps its time is listed twice

Status: replaced by [the four rules](../four-rules.md)

**Found by** a model that attacked the watcher's fixes. It is a regression from quay9's fix.

**How it shows.** Each night a script copies the day's table with `cp -p`, and deletes the original later. Each earlier day is listed twice, with a warning.

**Cause.** `was_saved_beside` passes over a file with the same time and size if that began before the other had lost its name. A second gauge's equal table does so, but so does each such copy.

**Not fixed.** The fix was kept, since the old bug hid rows and this one repeats them.

**Test.** Its script, which is expected to fail.
