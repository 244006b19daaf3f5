# user54: rows that begin with a hash vanish

**Who found it.** The model tester `user`, on the unchanged programs of `2e17df333`.

**How it showed.** Dated rows that begin with `#`, such as `#N/A`, silently vanish.

**What it breaks.** P171.

**Cause.** Any line that began with `#` was a comment, before anything looked at it.

**Fix.** A line with a date where the rows have theirs, a number, and the rows' width is no comment. It is a row if its first value begins with `#`, and is told of if it was struck out. A spreadsheet's `#N/A` never begins a comment. [The design](../rows-by-evidence.md) has the options.

**Cost.** A file with rows that were commented out exits with 3.

**Tests.** `testing/known/settled/user54_rows_that_begin_with_a_hash_vanish.py`, and `a_row_that_begins_with_a_hash_is_no_comment` in `crates/rows/tests/accounting.rs`.
