# sedge8: In a log of Unix times, a torn line becomes a reading of 1970

**Who found it.** A model tester found it.

**How it showed.** Its class is WRONG, and it breaks P170 and Q14. The line `5.3,21.5`, which is the end of a row of `time,level,temp`, is given as a level of 21.5 at 1970-01-01 00:00:05.3, with exit 0 and a warning only that it is short. A line that has lost only some digits of its time, as `17778,2` has, gives no warning at all. The earlier release left both out, with exit 3. It showed in 3 plays of 3, and the control passed. The release 2e17df333 does not have it.

**Cause.** For user71, `Count::read` in `crates/rows/src/time.rs` takes any shorter number for a clock that has begun again. A short row is then allowed too, since it has a time.

**Fix.** A count with too few digits is taken only in a row of the full width, and always with a warning.

**Cost.** A line of the full width that has lost digits of its time is still given, with that warning, since it looks just like the row of a clock that was reset.

**Tests.** `testing/known/settled/sedge8_torn_line_becomes_a_reading_of_1970.py` shows it, and `the_end_of_a_torn_line_is_no_reading_of_1970` in `crates/rows/tests/plain.rs`.
