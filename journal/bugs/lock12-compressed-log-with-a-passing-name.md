# lock12: a follower misses a compressed log that had a passing name

Status: replaced by [Following by the table](../following-by-the-table.md)

**Found by** a model that attacked the readers' newest fixes.

**How it showed.** `day.csv.gz.new` was saved, and then renamed to `day.csv.gz`. Its rows were never printed. It is more of hub5.

**Cause.** `compression_of` goes by the name that a part was saved under.

**Not fixed.** It came too late. The part's first bytes could tell as well.

**Test.** Its script in `testing/known/bugs`.
