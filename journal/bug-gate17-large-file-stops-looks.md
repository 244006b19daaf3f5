# gate17: One large file stopped all looks

A model that tested the watcher found it. Beside a 40 MB recording, an urgent row took 46 seconds, and a short-lived file was never saved.

**Cause.** A round packed each piece to its end.

**Fix.** Small pieces go first, and large ones get one turn in each round. See [the design](what-the-watcher-gives-up.md).

**Cost.** More looks while a large file is packed.

**Still open.** Snapshots, and files that change between turns, are packed in one go. Beside a database of 15 MB, three files that each stayed for fifteen looks' time were never saved, with no alert. The script in `testing/known/bugs` shows that.

**Test.** `rows_are_saved_while_a_large_file_is_packed` in `answers/watching.rs`. With the bug's script on a busy machine, the row took 74 seconds before the fix, and 1 after it.
