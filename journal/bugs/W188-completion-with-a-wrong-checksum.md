# W188: `CompleteMultipartUpload` with a wrong checksum got 200

**How it showed.** A tester of clients began an upload with no algorithm, and completed it with a wrong `ChecksumCRC32` and no `ChecksumType`. It was saved. So it was if the claim was of another algorithm than the upload's,
and for a listed part's checksum if that part had been uploaded with none.

**Cause.** Only the checksum that the upload was begun with was looked at, unless the request said `FULL_OBJECT`.

**Fix.** Each checksum of a completion must be that of the whole object, or that of its parts' checksums. Each of a listed part must be the one that was kept with that part.

**Test.** `a_completion_is_held_to_each_checksum_that_it_gives` fails without the fix. The tester's script now finds all well.

**Cost.** A client that lists a part with a checksum which it did not upload that with gets `InvalidPart`, even if that is true.

**Attacked.** boto3, the AWS command line, rclone, pyarrow, s3fs and DuckDB passed a tester's 31 uploads and copies. But a completion that was already saved got 200 if it was repeated with a wrong checksum,
since a repeat was known by its parts' numbers and tags alone (`hash_of`).

**The rest of the fix.** A repeat must also give the same checksums and size. Any other gets `NoSuchUpload`, as one that lists other parts does, even if its checksums are true. A client's retry is the same request, and still gets its answer.
`a_completion_that_is_repeated_with_a_wrong_claim_is_refused` fails without that. Nobody else has attacked this part.

**Attacked again.** For six kinds of upload, a retry got the same version, and a repeat with a wrong checksum or size got `NoSuchUpload`.
