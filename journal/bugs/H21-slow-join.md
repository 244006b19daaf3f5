# H21: an upload that took long to join never completed

**How it showed.** Each retry of `CompleteMultipartUpload` timed out, and began again from nothing.

**Cause.** The join was dropped with its connection.

**Fix.** It runs as a task of its own. A retry waits for its turn, and gets the same answer.

**Test.** `an_upload_is_completed_though_its_client_has_given_up`. Without the fix, two minutes of tries completed nothing.

**Cost.** None.

**Attacked.** A retry with other parts was refused, and one with the same parts got the version. A retry after a kill got `NoSuchUpload`, and nothing was saved. But an upload that was aborted during its join
was saved all the same, which this fix had caused: see [W42](W42-aborted-upload-is-saved.md).
