# sedge1: An installation date that never changes is taken for the time of every row

**Who found it.** A model tester found it.

**How it showed.** Its class is WRONG, and it breaks P170. In a table `end_time,rain,install_date` or `last_updated,level,installed`, every row is dated 2025-03-01, with exit 0 and no warning. In `period_end,day,rain`, where `day` has `Mon`, and in `End Time,Time (s),rain`, the rows have no time at all, with a warning that names the wrong column. It showed in 3 plays of 3, and the control passed. The release 2e17df333 does not have it.

**Cause.** `reading_at` in `crates/rows/src/timing.rs` ranks a heading with `end`, `updated`, `to` or `off` as `Unlikely`, below any other date. `best_of` goes by rank before it asks which column moves on, and `may_replace` then sees no rival. `lacks_the_time` drops an `Unlikely` column whenever another heading names the time, though that column has no dates.

**Fix.** An end, or a time of change, now gives way only to a time that stands before it. A first column with a time of day counts before a column of days, and an installation ranks with a calibration.

**Cost.** Under `LastChangeDate,SampleDate`, in that order, the two are equally likely, and `--time` must choose.

**Tests.** `testing/known/settled/sedge1_install_date_beats_end_time.py` shows it, and `an_end_is_the_time_if_none_stands_before_it` in `crates/rows/tests/plain.rs`.
