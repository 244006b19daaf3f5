# brook3: a day that is merged and then renamed is listed twice

**Who found it.** A model that tested the clients.

**How it showed.** After `cat today.csv >> year.csv; mv today.csv done.csv; rm done.csv`, with looks between, 100 rows were in two files, with no warning.

**Cause.** `was_there_first` in `watch/matching/merging.rs` goes by the day's ctime, which a rename or a chmod moves. The fix of port19 excuses only a deletion.

**Fix.** The excuse for a deletion is gone, and any dated file goes by its last write. Every byte is still compared, and a look must still have [found the rows in the day first](quay12-dry-day-in-anothers-log.md).

**Test.** Its script in `testing/known/settled`.
