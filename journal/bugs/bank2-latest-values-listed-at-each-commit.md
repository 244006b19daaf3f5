# bank2: a long table of latest values is listed at each commit

Status: replaced by [the four rules](../four-rules.md)

**Found by** a model that attacked the watcher's fixes. It is a regression from left24's fix.

**How it shows.** A table of the latest values of 200 channels has its database listed once more at each commit, with no warning.

**Cause.** `was_a_log` takes a long table for a log unless one of its first three columns stays the same. An integer key is in no column of a record, and a name may be in a later one.

**Partly fixed.** A cursor keeps three sums for each table. One whose column has the same value in the first and last rows was unused, and now has the sum of the integer key or of a later column. A long table that keeps such a sum and its count of rows is no log, unless a column that changed is in order. Its name then warns, as with a name in the first column.

| Option | Why it was not taken |
|---|---|
| Sum the key, with no test of order | A day's 288 rows with ids from 1 would be hidden, with only a warning. |
| Keep a sum of every column | A cursor has 512 bytes. One that outgrows them forgets its tables, and then hides more. |
| Let the new sums count for short tables too | `is_of_state` ends the warning, so a day could be hidden in silence. |

**What is left.** Channels that are read in turn have their times in order. With an integer key, those are the very rows of a day's table whose ids begin again, and it is better to repeat than to hide. A name after three columns that all vary finds no free sum. The next try for that is to sum the primary key's own index.

**Cost.** A day's table that never grew is now hidden, with a warning, if it has the same count and ids as the last, and no changed column in order. Each column of each row is now hashed, where three were. That time was not measured.

**Test.** One script in each folder, and `a_days_table_whose_ids_begin_again_stays_listed_and_one_of_latest_values_is_a_guess`.
