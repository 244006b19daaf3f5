# user63: time without leading zeros is misread

**Who found it.** The model tester `user`, on the unchanged programs of `2e17df333`.

**How it showed.** In hhmmss with no leading zeros, `1500` silently becomes 15:00.

**What it breaks.** P170.

**Cause.** Each cell's own length chose between hhmm and hhmmss.

**Fix.** One spelling holds for the column. Five digits prove hhmmss. A leading zero, the heading or a second day settle hhmm. Until then up to 1,000 rows are held, and after that hhmm is assumed, with a warning. A later row that contradicts it is refused. [The design](../rows-by-evidence.md) has the options.

**Cost.** One day's file of unpadded hhmm has a warning.

**Tests.** `testing/known/settled/user63_time_without_leading_zeros_is_misread.py`, and `a_column_of_numbers_is_read_in_one_way_throughout` in `crates/rows/tests/times.rs`.
