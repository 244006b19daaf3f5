# H70: after an empty file, the AWS CLI failed its next upload

**How it showed.** `aws s3 cp --recursive` of a folder with an empty file and a large one stalled for 30 seconds, and failed with `'ETag'`. A tester who tried real clients against [W61](W61-unknown-s3-call.md) found it. It is older than that fix.

**Cause.** `hyper` sends no `100 Continue` for an empty body. The AWS CLI then keeps that answer's status line for the connection's next answer, whose headers it cannot parse. With a full card, it still reported the next upload as failed.

**Fix.** Such an answer closes its connection (`s3/mod.rs`).

**Test.** `the_answer_to_an_empty_upload_is_not_taken_for_the_next` failed without the fix.

**Cost.** A new connection after each such upload.

**Attacked.** The AWS CLI copied that folder three times with no failure, and boto3 sent eight empty files among eight large ones at once, which all read back. Nothing was found.
