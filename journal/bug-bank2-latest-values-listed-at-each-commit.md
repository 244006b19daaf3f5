# bank2: a long table of latest values is listed at each commit

**Found by** a model that attacked the watcher's fixes. It is a regression from left24's fix.

**How it shows.** A table of the latest values of 200 channels has its database listed once more at each commit, with no warning.

**Cause.** `was_a_log` takes a long table for a log unless one of its first three columns stays the same. An integer key is in no column of a record, and a name may be in a later one.

**Not fixed.** The fix was kept, since the old bug hid rows and this one repeats them. The next try is to sum the key too, and every column.

**Test.** Its script, which is expected to fail.
