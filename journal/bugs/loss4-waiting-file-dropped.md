# loss4: A large file that awaited its turn was dropped

A model that attacked the fixes found it. Of 8 recordings that were deleted, and whose names the next ones took, 1 was saved, with no alert. It came with the fix of gate17.

**Cause.** Nothing of a put-off file was saved, so any file under its name fitted its cursor, and its handle was closed.

**Fix.** A deleted file that awaits its turn keeps its name in each look, and is read through its handle. The new file is left for the scan after that one is saved, which is the order that they had before there were turns. Treating the old file as moved would have listed versions as separate files, and would not have saved one whose name is declared overwritten.

**Cost.** The new file is not opened while it waits, just as before there were turns. A waiting file that is moved out, and whose name is declared overwritten, still gives way to the next.

**Test.** `a_file_that_awaits_its_turn_is_saved_before…` in `watch/tests/leaving.rs`, and the bug's script.

Its script gave `sync` 80 seconds to pack the recordings, and once took that timeout for a loss on an overloaded host. It now waits for the `sync` to end.
