# H32: a clock that is put right makes every station overdue

**How it showed.** An archive booted 40 days in the past. When its clock was set, `no_data` named a station that had just sent.

**Cause.** Silences were differences of wall-clock times.

**Fix.** The monitor compares the wall clock with one that cannot be set, and after a jump moves each time that this process had noted (`monitor/clock.rs`).

**Test.** `an_archive_whose_clock_is_put_right_takes_that_for_no_silence`. Without the fix the station is overdue.

**Cost.** An archive that is suspended does not count that time as silence.

**Still open.** A laptop does not do this, since its steady clock stops while it sleeps, and days of sleep look like a jump. It needs a clock that runs on, from each of three systems.

**Attacked.** On an archive, jumps of 440 days on, 3,400 back and 2,960 on left the station sending. But one that is restarted before its clock is put right mends none of its last process's times, and calls the station overdue. The README lists that.
