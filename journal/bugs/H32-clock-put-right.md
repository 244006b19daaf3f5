# H32: a clock that is put right makes every station overdue

**How it showed.** An archive booted 40 days in the past. When its clock was set, `no_data` named a station that had just sent.

**Cause.** Silences were differences of wall-clock times.

**Fix.** The monitor compares the wall clock with one that cannot be set, and after a jump moves each time that this process had noted (`monitor/clock.rs`).

**Test.** `an_archive_whose_clock_is_put_right_takes_that_for_no_silence`. Without the fix the station is overdue.

**Cost.** An archive that is suspended does not count that time as silence.

**Attacked.** On an archive, jumps of 440 days on, 3,400 back and 2,960 on left the station sending. But one that is restarted before its clock is put right mends none of its last process's times, and calls the station overdue.

**Second fix.** The steady clock is now one that runs on in a sleep (`steady_time`), and is read every second. So a sleep shows as a gap between two readings, and a jump with no gap is a clock that was set. Laptops now mend their times too. A jump forward moves the times of earlier processes as well. If those were right, that only puts an alert off, by at most the station's limit.
The tests are `a_laptop_whose_clock_is_put_right_takes_that_for_no_silence` and `a_clock_that_is_put_right_after_a_restart_is_no_silence_either`. Without it, the station is overdue in both. No test puts a machine to sleep.
A suspended archive now counts that time as silence again, after it has synced. A clock that is set while no node runs, or while it is paused, looks just like time that has passed.
