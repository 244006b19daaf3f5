# user62: midnight written as a date loses its zone

**Who found it.** The model tester `user`, on the unchanged programs of `2e17df333`.

**How it showed.** R's bare midnight loses its heading's zone: five hours early with `--zone UTC`.

**What it breaks.** P170.

**Cause.** A bare date never got its heading's zone.

**Fix.** In a column whose other rows have times of day, and whose header gives a zone, it is midnight in that zone. A table of days keeps its days. [The design](../rows-by-evidence.md) has the options.

**Cost.** None is known.

**Tests.** `testing/known/settled/user62_midnight_written_as_a_date_loses_its_zone.py`, and `each_row_gets_its_own_zone` in `crates/rows/tests/times.rs`.
