# gate17: One large file stopped all looks

Status: replaced by [the spool](../the-spool.md)

A model that tested the watcher found it. Beside a 40 MB recording, an urgent row took 46 seconds, and a short-lived file was never saved.

**Cause.** A round packed each piece to its end.

**Fix.** Small pieces go first, and large ones get one turn in each round. See [the design](../what-the-watcher-gives-up.md).

**Cost.** More looks while a large file is packed.

**Still open.** Snapshots, and files that change between turns, are packed in one go. Beside a database of 15 MB, three files that each stayed for fifteen looks' time were never saved, with no alert. The script in `testing/known/bugs` shows that.

**Test.** `rows_are_saved_while_a_large_file_is_packed` in `answers/watching.rs`. With the bug's script on a busy machine, the row took 74 seconds before the fix, and 1 after it.

## Later

**Undone.** Snapshots took turns too for a while, and later commits waited for the one that was kept. That lost more than it saved: see [bank1 and bank4](bank1-database-unread-while-it-waits.md).

**Fix.** A file that has only grown goes on with the piece that is begun, once all of that has been compared. It used to be packed in one go, so a recording that a look had found half written stopped all looks. That is why left2 sometimes raised no alert.

**Still open.** A file that is edited in place between two turns is packed in one go, or it might never be saved. A private copy would let it take turns. A database is packed in one go too.

**Test.** `a_piece_that_is_half_packed_goes_on_while_its_file_only_grows`, and scripts in both folders.

## What is left to try

The undone fix failed because a snapshot waited behind other files. One that goes first, and only pauses for looks, would leave its database unread for no more than twice as long as today. Or the packing could stop now and then just to open new files, and hand those that have gone to the next look. Neither was built.
