# brook1: a day's readings pass for a table of latest values

**Who found it.** A model that tested the clients.

**How it showed.** A table had 24 dated hours of two sensors, and was replaced each day. `get -r` gave only the last day, with no warning. Without the sensors' column it warned.

**Cause.** `is_of_state` in `watch/tables.rs` is content with any one column that keeps its values, so `fate_of` says `Edited`, which is a sure verdict.

**Not fixed.** A kept column should count only if its values are distinct, and no changed column is in order. With a date and an hour (--hours) that is not enough, and only a warning is safe.

**Test.** Its script in `testing/known/bugs`.
