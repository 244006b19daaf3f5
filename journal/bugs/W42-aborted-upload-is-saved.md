# W42: an S3 upload that had been aborted was saved, over a later one

**How it showed.** A client gave up on `CompleteMultipartUpload`, aborted the upload, got 204, and put other bytes under that key. Some seconds later the aborted upload became the latest version.

**Cause.** Since H21's fix a join outlives its connection. An abort only took the upload off the list, and the join already had its parts.

**Fix.** An abort takes its turn like a second completion. If the join has saved the object by then, the abort gets `NoSuchUpload`.

**Test.** `an_upload_is_either_aborted_or_saved`. Without the fix, both requests succeeded.

**Cost.** An abort can wait as long as the join takes.
