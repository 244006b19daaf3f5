# brook1: a day's readings pass for a table of latest values

**Who found it.** A model that tested the clients.

**How it showed.** A table had 24 dated hours of two sensors, and was replaced each day. `get -r` gave only the last day, with no warning. Without the sensors' column it warned.

**Cause.** `is_of_state` in `watch/tables.rs` is content with any one column that keeps its values, so `fate_of` says `Edited`, which is a sure verdict.

**It now warns, in one of two cases.** A short table is no longer surely the same if some new column is in order, and each column that it kept has a value twice, so that none could name its rows. Only the warning follows from that. To take it for a log would list a table of latest values with a key of two columns at each commit.

**Still open.** A date and an hour are the same bytes as one time and 24 numbered channels. To warn of that is to warn of every table of latest values, which was [weir3](weir3-state-database-floods.md).

**Test.** A script in each folder of `testing/known`.

**Cost.** A short table of latest values warns if its times are in order and no one column names its rows.

## Today

**Fix.** By [the rule for tables](../tables-that-stay.md), which also has the cost. A table of 24 rows or more is one of latest values only if each row has a name or an integer key of its own, which the next has too. Numbered hours and two sensors' names are not that.
A smaller table, or one that is keyed by its hours and has only dates, stays if it had stood for five hours, as a day's has.

**Test.** Both scripts in `testing/known/settled` now demand every day, and fail on `2e17df333`. `a_commit_folds_its_snapshot_unless_most_rows_of_a_table_of_readings_have_gone` tests the rule.
