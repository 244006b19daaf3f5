# user47: line of units that says utc becomes the header

**Who found it.** The model tester `user`, on the unchanged programs of `2e17df333`.

**How it showed.** ERDDAP's line of units, with `UTC`, silently replaces the headings.

**What it breaks.** P170.

**Cause.** The lowest line with a word for the time was taken for the headings, and `UTC` is such a word.

**Fix.** If the line above it is as full and names the time too, that one has the headings. The unit `UTC` then gives the zone. [The design](../rows-by-evidence.md) has the options.

**Cost.** Such tables' columns have other names than before, which are the right ones.

**Tests.** `testing/known/settled/user47_line_of_units_that_says_utc_becomes_the_header.py`, and `a_line_of_units_is_neither_headings_nor_a_row` in `crates/rows/tests/accounting.rs`.
