# H24: `get -r` and `recover read` could never write some names

**How it showed.** A folder that was once a file failed for good, and so did a step of over 255 bytes.

**Cause.** Each step was written as it is spelt.

**Fix.** A step that the folder has as the other kind gets `~file` or `~folder`, and a long one keeps its two ends around a hash. Both commands say so.

**Test.** `a_name_that_is_also_a_folder_or_is_too_long_for_a_disk_is_copied_under_another_spelling` got exit 1 without the fix.

**Cost.** None.

**Attacked.** Files were saved under the real names `a~folder` and `a~folder/b`, beside `a` and `a/b`. Nothing was overwritten. `get -r` and `recover read` exit 1 and name the one file that has no place, which `get NAME -o FILE` reads.
