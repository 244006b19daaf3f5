# bank9: days with other record numbers pass for the same

**Who found it.** A model that attacked the watcher's fixes.

**How it showed.** A logger replaced 288 dated readings, numbered from 10,000, with the next 288. The first day left the listing, with a warning. With 48 a day there was no warning. By calculation, 6 to 8 days in 100 go so.

**Cause.** `keeps_a_column` in `watch/tables.rs` compares sums of CRCs. A CRC is linear, so two runs of consecutive numbers often have the same sum, and pass for the names in a table of latest values.

**Fix.** Each CRC is stirred by two multiplications before it is summed. Two columns can still have one sum by chance, since it has only 16 bits.

**Cost.** The sums in older cursors match nothing once, so a long table of latest values can be listed once more after an upgrade.

**Test.** Its script in `testing/known/settled`, which failed before.

## Today

**It came back.** [The four rules](../four-rules.md) folded every file that never grew, and this script was changed to declare the name a log. A model that read the known issues against the tests' history found that.

**Fix.** By [the rule for tables](../tables-that-stay.md), which also has the cost, a snapshot stays listed if the next lacks most rows of a table of readings. Columns of numbers are no longer summed.

**Test.** Its script in `testing/known/settled` demands every day again, with no declaration, and fails on `2e17df333`. `a_commit_folds_its_snapshot_unless_most_rows_of_a_table_of_readings_have_gone` tests the rule.
