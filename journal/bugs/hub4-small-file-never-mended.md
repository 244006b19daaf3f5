# hub4: a small file that had rotted in both copies was never mended

**Found by** a model that checked the promises.

**How it showed.** `verify` exited 3 for good, on one sector of `files/dark-since`.

**Cause.** A part takes such a file for its default, and writes it only when that changes.

**Fix.** `verify` and the scrub count it, and delete it. The part writes it again at its next save.

**Test.** `a_small_file_that_has_rotted_in_both_copies_is_counted_once`.
