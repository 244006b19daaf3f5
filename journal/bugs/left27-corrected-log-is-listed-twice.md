# left27: a log with one corrected row is listed twice

Status: replaced by [the four rules](../four-rules.md)

**Who found it.** A model that read the changes to older tests. The loggers' model had been taught to allow it (`Ledger::rewritten`).

**How it showed.** `get -r` gave 1,200 rows for 600, with a warning. `3246982c` gave 600.

**Cause.** Since [K11](K11-log-taken-for-state.md), no guess hides a file that grew, and nothing proves that the new file has all the rows that matter.

**Not fixed.** The rows that both have could be cut out of the old file, as they are from a trimmed log. The model's excuse should go with that.

**Test.** Its script in `testing/known/bugs`, which is expected to fail.
