# sill3: one dry day stands for a dry week

Status: replaced by [Following by the table](../following-by-the-table.md)

**Who found it.** A model that attacked the last fixes, on real processes.

**How it showed.** `tail --follow` prints only one of several days whose undated rows are all alike, with a warning, if they are compressed.

**Cause.** It breaks Q191. `Heads::repeats_in` in `tail/packed.rs` lets a file stand for one undated stretch of each text, and so for any number of compressed days.

**Not fixed.** A file with no dates could stand for one compressed file at most, and not for one with another rotation number.

**Test.** Its script in `testing/known/bugs`.
