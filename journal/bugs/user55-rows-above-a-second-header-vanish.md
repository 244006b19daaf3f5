# user55: rows above a second header vanish

**Who found it.** The model tester `user`, on the unchanged programs of `2e17df333`.

**How it showed.** Twenty rows above a second header, with another column order, silently vanish.

**What it breaks.** P171.

**Cause.** The last of the held lines showed what a row looks like, and all above its header was a preamble.

**Fix.** Each header's lines pass one check. Dated lines under their own headings, or in a run, are a table, and are read first. A lone one as wide as a row is told of. A new header may also change the separator. [The design](../rows-by-evidence.md) has the options.

**Cost.** Rows with no date at all still cannot be told from a preamble of names and values, if a header with another order follows within 24 rows.

**Tests.** `testing/known/settled/user55_rows_above_a_second_header_vanish.py`, and `rows_above_a_second_header_are_rows` in `crates/rows/tests/accounting.rs`.

**Why it is still open.** Rows with no date at all can still pass for a preamble of the second header.
