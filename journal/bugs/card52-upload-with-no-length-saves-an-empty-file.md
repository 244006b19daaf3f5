# card52: upload with no length saves an empty file

**Who found it.** The model tester `card`, on the unchanged programs of `2e17df333`.

**How it showed.** S3 answers 200, and saves an empty file.

**What it takes.** A `PUT` has a body and no `Content-Length`. Amazon answers 411.

**What it breaks.** P1, P52.

**Cause, from reading that commit.** `s3/body.rs:147` checks only a length that is given.

**Fix.** An upload or a part that has neither a `Content-Length` nor a `Transfer-Encoding` gets 411 (`s3/body.rs`). HTTP says that such a request has no body, so its bytes never reach us.
The same kind had one more case. A body in `aws-chunked` frames that was not declared as streaming was saved with its frames. It is now held to its `x-amz-decoded-content-length`, and so refused.

**Cost.** `curl -X PUT` with no data at all no longer saves an empty file, just as at Amazon. It needs `-d ''`.

**Test.** Its script in `testing/known/settled`.
