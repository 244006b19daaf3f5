# left2: a table of over 1 MiB is lost while it waits

Status: replaced by [the spool](../the-spool.md)

**Who found it.** A model that compared the known issues with what each fix had left. It is the rest of [port17](port17-rows-lost-in-waiting.md).

**How it showed.** All 40,000 rows were lost behind a recording of 60 MB, with `watch_unsaved`. Behind one of 200 MB they were lost with no alert, in two runs of two. That was not traced, but fits a look that takes over ten seconds.

**Cause.** A piece that is put off stays only in the logger's file.

**At first it was not fixed.** It would have to be copied on the card before it waits.

**Test.** Its script in `testing/known/bugs`, which is expected to fail.

## Later

**Fix.** Rows that are put off are copied to an encrypted file with no name, and saved from there if their log is begun again. Their cursor goes on saying that they were offered, so the next file cannot pass for theirs. See `tracker/waiting.rs`.

**Still open.** Only one part of 16 MiB is copied for each log, and 64 MiB in all. Nothing is copied of a log that is not text, or on a card with under 128 MiB free, and a restart loses the copies. Such a loss is an alert, but for the last.

**Test.** `rows_that_await_their_turn_are_saved_once_though_their_log_is_begun_again`, and one script in each folder.

**Cost.** Waiting rows are written to the card once more, and again at each turn in which their log grows.

## Later still

**Fix.** A copy now goes on past its first part, by [the fix of bank7](bank7-rows-behind-a-half-packed-piece.md). Each log's next piece comes first, and later rows get what is left of the 64 MiB.

**Still open** is whatever lies beyond that, with the other cases above. To copy as much as the card has room for would make a first start beside gigabytes of old logs write them all twice, and no look would be made meanwhile.
