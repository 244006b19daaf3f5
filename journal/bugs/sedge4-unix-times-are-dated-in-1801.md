# sedge4: A short file of Unix times is dated in the year 1801

**Who found it.** A model tester found it.

**How it showed.** Its class is WRONG, and it breaks P170. An hourly file has six rows, ten minutes apart, from the Unix time 1801010100, and one of them is a second late. All six are dated in January 1801, with exit 0 and no warning. It takes a file of four or more rows whose numbers all spell a date and an hour, which is so for about 50 minutes in every three hours, on about one day in eight, if each number ends in 00 to 24. It showed in 3 plays of 3, and the control passed. The release 2e17df333 does not have it.

**Cause.** `count_in` in `crates/rows/src/timing.rs` takes any fall in the last two digits for the end of a day (`ends_a_day`), and then chooses `Count::Packed` with no remark, whatever the year.

**Fix.** Numbers below 1,900,000,000 are read as yyyymmddhh only if a day ends among them, and most of their steps are then equal and under a day.

**Cost.** Hours of the nineteenth century at uneven steps are read as Unix times, as 2e17df333 read them.

**Tests.** `testing/known/settled/sedge4_unix_times_are_dated_in_1801.py` shows it, and `unix_times_that_spell_hours_stay_unix_times` in `crates/rows/tests/plain.rs`.
