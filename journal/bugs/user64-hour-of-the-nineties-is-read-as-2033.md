# user64: hour of the nineties is read as 2033

**Who found it.** The model tester `user`, on the unchanged programs of `2e17df333`.

**How it showed.** `1997070100` silently becomes 2033.

**What it breaks.** P170.

**Cause.** Ten digits that began with 1 were always seconds since 1970.

**Fix.** Both readings are tried on all the held rows. If both fit, the heading or a change of day decides. Otherwise a year from 1900 on is taken for an hour, with a warning. [The design](../rows-by-evidence.md) has the options.

**Cost.** From 2030 on, about one in a hundred files that have a single count of seconds is taken for an hour, with that warning, until its next rows come.

**Tests.** `testing/known/settled/user64_hour_of_the_nineties_is_read_as_2033.py`, and `a_column_of_numbers_is_read_in_one_way_throughout` in `crates/rows/tests/times.rs`.
