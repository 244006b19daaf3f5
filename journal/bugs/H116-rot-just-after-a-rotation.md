# H116: rot just after a rotation warns of a file that the logger removed

**The warning no longer exists.** It went with the search for lost rows, when [each file got one key](../one-file-one-key.md). Its script [has been played on the new watcher](K85-scripts-deleted-unplayed.md), and is in `testing/known/settled`.

**How it showed.** `blindmesh-histories --deleting --replay 3267` fails with a false alarm, and a tester of the watcher showed one like it on real processes. Under `--watch-delete`, a logger removed `level.csv.1` in plain view,
and rotated a log that went on from deleted rows to that name. The card was full, so the new name was not saved yet, and then another object in the outbox rotted. A read of `level.csv.1` warned of the file that the logger had removed. That breaks P20.

**Cause.** What rots has lost its name, so it may have been the deleted rows. The log is saved again without them, and as a takeover of its present name. A reader names what that name had read as. With no part yet under the new name, that is some other file.

**Why it is not fixed.** The takeover may be left out only if no part of the log has ever been saved under its present name, and a crash or a loss can make a cursor forget one. A wrong guess would drop deleted rows in silence. No fix has been tried.

**Meanwhile** the read gives the logger's present file, the deleted rows still read under the old name, and `settle` ends the warning.
