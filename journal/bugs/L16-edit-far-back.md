# L16: an edit far back in a growing file is never saved

**How it showed.** A file of over 4 MiB that never rested read with its old first row and all its new ones.

**Cause.** Such a file was compared whole only when it was finished.

**Fix.** It is also compared whole when it first grows after a start, and then once in each `--watch-finished-after`.

**Test.** `an_edit_far_back_in_a_file_that_never_rests_is_saved`. Without the fix the read lacks the edit.

**Cost.** Each long file that is growing is read once an hour, and once at each start. Until then a read still has the old row.

**Attacked.** An edit in the middle of a file of 6 MB, made while the gateway was off, was saved as the file went on growing.
