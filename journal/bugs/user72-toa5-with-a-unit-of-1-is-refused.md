# user72: toa5 with a unit of 1 is refused

**Who found it.** The model tester `user`, on the unchanged programs of `2e17df333`.

**How it showed.** A TOA5 unit of `1` makes every query exit 3.

**What it breaks.** ROWS.md.

**Cause.** TOA5's header ended at the first line with a number.

**Fix.** Its three lines are taken as they are, unless one has a date or begins with a number. Other tables' lines of units may have `1` too. [The design](../rows-by-evidence.md) has the options.

**Cost.** None is known.

**Tests.** `testing/known/settled/user72_toa5_with_a_unit_of_1_is_refused.py`, and `a_line_of_units_is_neither_headings_nor_a_row` in `crates/rows/tests/accounting.rs`.
