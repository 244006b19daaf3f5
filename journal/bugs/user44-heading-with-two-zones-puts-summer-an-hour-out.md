# user44: heading with two zones puts summer an hour out

**Who found it.** The model tester `user`, on the unchanged programs of `2e17df333`.

**How it showed.** HOBO's heading `Date-Time (EST/EDT)` puts summer an hour out, even with `--zone`. Silent.

**What it breaks.** P170.

**Cause.** The first name of a zone in a heading was taken for every row.

**Fix.** A known pair, such as `EST/EDT`, is a zone with summer time, by its rule since 2008. Any other two names are no zone, so `--zone` applies. [The design](../rows-by-evidence.md) has the options.

**Cost.** Such a file's summer times move by an hour, to the right one.

**Tests.** `testing/known/settled/user44_heading_with_two_zones_puts_summer_an_hour_out.py`, and `each_row_gets_its_own_zone` in `crates/rows/tests/times.rs`.
