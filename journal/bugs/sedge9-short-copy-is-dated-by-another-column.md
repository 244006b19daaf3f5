# sedge9: A short file is dated by another column than a long one, so its row comes twice

**Who found it.** A model tester found it.

**How it showed.** Its class is WRONG, and it breaks P170. Under `id,sample_time,level,date`, a copy with only the first row gives that row again, dated by its day, with exit 0 and no warning. So does one growing log that is saved with `put` after each row, since every version is read. Such a log of `Date,Time` with the times 0, 30, 100 and 130 gives six rows for four, with a warning. A table with one row a day loses its times of day in the same way. Under `sample_time,level,install_date`, a file of one row is refused with exit 3, though the station's other files are read. If three sensors report at one `sample_time`, their rows are dated by their three installation dates, in silence. It showed in 3 plays of 3, and the control passed. The release 2e17df333 does not have it.

**Cause.** `best_of` and `may_replace` in `crates/rows/src/timing.rs` decide by `repeats` and `stands_still`, which a file of one row, or of one moment, cannot show. Each file decides alone.

**A fix to try.** Always prefer a near column that has a time of day to one of days. Between equal ranks, let a first column with a time of day beat a column of days, whichever moves on.
