# spec3: Several logs in one gzip were spliced

A model that tested the documents' claims found it. 400 of 600 rows were listed twice.

**Cause.** Whatever followed the first log in the packed file was taken for its unsaved rows.

**Fix.** Those must lie in the first member, and no other known log may begin among them. Otherwise the packed file is saved as it is.

**Cost.** Those rows cross the radio twice.

**Test.** `several_logs_that_are_packed_as_one_file_are_not_joined` in `watch/tests/merging.rs`, and the bug's script.
