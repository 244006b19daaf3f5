# W61: an S3 call that the server did not know overwrote the object

**How it showed.** boto3's `rename_object`, `put_object_annotation` and `update_object_encryption` all succeeded, and the key then read as nothing, the annotation or the request's XML. A tester of the clients found it.

**Cause.** `s3s` takes a request for `PutObject`, `GetObject` or a listing if it knows nothing in its query.

**Fix.** S3 names each further call by a parameter with no value. Those default calls now refuse any such parameter that is not their own (`s3/guard.rs`), so calls that are yet to be invented are refused too.

**Test.** `a_call_that_is_not_known_is_not_taken_for_another` was allowed its rename without the fix.

**Cost.** A URL with a stray parameter that has no value is refused, unless that begins with `x-`.

**Attacked.** The AWS CLI, rclone, pyarrow and presigned URLs of both versions were refused nothing by this check, even with empty prefixes and markers. A write at an offset is refused. That also found [H70](H70-empty-upload-spoiled-the-next.md).
