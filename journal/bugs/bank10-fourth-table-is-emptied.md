# bank10: a fourth table of readings is emptied in silence

Status: replaced by [the four rules](../four-rules.md)

**Who found it.** A model that attacked the watcher's fixes. It is the rest of quay2.

**How it showed.** A database had four tables that grew, and the smallest was emptied. Of its 1,200 readings, 300 were listed, with no warning.

**Cause.** A cursor knows only the three largest tables. The others share one hash, which in `fate_of` only rules out `Kept`.

**Fix.** A cursor in memory now knows every table of 4 kB, and the rules that were there judge them all. On the disk it keeps as many as fit in its 512 bytes, and the rest join the one hash.

**Still open.** After a restart, such a table must be seen to grow again before its emptying counts. The cursor could keep how many rows the others have together, and warn when that falls. But a queue would then warn for good after any restart, and another table's growth would mask the fall. A whole fix needs room outside the slot.

**Test.** `a_database_stays_listed_if_the_least_of_many_tables_of_readings_is_emptied`, and a script in each folder of `testing/known`.

**Cost.** About 50 bytes of memory for each long table.
