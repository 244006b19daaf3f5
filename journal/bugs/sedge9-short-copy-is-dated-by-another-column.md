# sedge9: A short file is dated by another column than a long one, so its row comes twice

**Who found it.** A model tester found it.

**How it showed.** Its class is WRONG, and it breaks P170. Under `id,sample_time,level,date`, a copy with only the first row gives that row again, dated by its day, with exit 0 and no warning. So does one growing log that is saved with `put` after each row, since every version is read. Such a log of `Date,Time` with the times 0, 30, 100 and 130 gives six rows for four, with a warning. A table with one row a day loses its times of day in the same way. Under `sample_time,level,install_date`, a file of one row is refused with exit 3, though the station's other files are read. If three sensors report at one `sample_time`, their rows are dated by their three installation dates, in silence. It showed in 3 plays of 3, and the control passed. The release 2e17df333 does not have it.

**Cause.** `best_of` and `may_replace` in `crates/rows/src/timing.rs` decide by `repeats` and `stands_still`, which a file of one row, or of one moment, cannot show. Each file decides alone.

**Fix.** An earlier column with a time of day counts before a near or equally named column of days, however many rows there are. A later and lesser one never does, and is told of if days repeat. Times such as 0 and 30 in a file of one day are hhmm, with a warning.

**Cost.** If the first time stands still and a far column of days moves on, the file is left out until `--time` chooses, unless that column names an installation or a calibration. Under `date,a,upload_time`, rows are dated by `date`, as in 2e17df333.

**Tests.** `testing/known/settled/sedge9_short_copy_is_dated_by_another_column.py` shows it, and `a_short_file_is_dated_as_a_long_one_is` in `crates/rows/tests/plain.rs`.
