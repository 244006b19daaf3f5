# brook13: a follower repeats an image's unsent rows

Status: replaced by [Following by the table](../following-by-the-table.md)

**Who found it.** A model that tested the clients.

**How it showed.** 100 rows were printed as 140 lines, while `get -r` had each once. The 40 came again as a second file of the name `level.csv`.

**Cause.** `find_saved_again` in `feed/saved_again.rs` does not pair that file with the first. Which rule misses it was not traced.

**Not fixed.** The cause must be traced first.

**Test.** Its script in `testing/known/bugs`.
