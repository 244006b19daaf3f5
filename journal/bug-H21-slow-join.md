# H21: an upload that took long to join never completed

**How it showed.** Each retry of `CompleteMultipartUpload` timed out, and began again from nothing.

**Cause.** The join was dropped with its connection.

**Fix.** It runs as a task of its own. A retry waits for its turn, and gets the same answer.

**Test.** `an_upload_is_completed_though_its_client_has_given_up`. Without the fix, two minutes of tries completed nothing.

**Cost.** None.
