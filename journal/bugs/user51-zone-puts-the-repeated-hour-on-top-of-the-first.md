# user51: zone puts the repeated hour on top of the first

**Who found it.** The model tester `user`, on the unchanged programs of `2e17df333`.

**How it showed.** `--zone` puts autumn's repeated hour on top of the first. Silent if the values are equal.

**What it breaks.** P170.

**Cause.** Each time was put in its zone alone, and an ambiguous one always got summer's offset.

**Fix.** A time in the repeated hour is of the second pass if the file's previous row is not earlier than its first. An equal time counts only in a table whose rows do not share their times. The previous row's time is in the index, so a cached query agrees. Every such row has a warning, since a file that begins in that hour, or runs backwards, cannot show its pass. [The design](../rows-by-evidence.md) has the options.

**Cost.** One warning a year for each such file.

**Tests.** `testing/known/settled/user51_zone_puts_the_repeated_hour_on_top_of_the_first.py`, and `the_repeated_hour_follows_the_order_of_the_rows` in `crates/rows/tests/times.rs`.
