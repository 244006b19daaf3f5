# known2: an edit far back was lost when the log left the folder

**How it showed.** A model that tested the recorded limits found it. A row of a 7 MB log was corrected, and the log was rotated out. The mesh kept a file that the logger never had.

**Cause.** Only the end of a long log is compared as it grows. One that had left was looked at only if it had changed since.

**Fix.** A file that leaves before it has been compared at rest is compared whole, through the handle that is still open.

**Cost.** Such a file is read twice more.

**Test.** `an_edit_far_back_in_a_long_log_is_saved_though_that_leaves_the_folder`.
