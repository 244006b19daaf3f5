# W188: `CompleteMultipartUpload` with a wrong checksum got 200

**How it showed.** A tester of clients began an upload with no algorithm, and completed it with a wrong `ChecksumCRC32` and no `ChecksumType`. It was saved. So it was if the claim was of another algorithm than the upload's,
and for a listed part's checksum if that part had been uploaded with none.

**Cause.** Only the checksum that the upload was begun with was looked at, unless the request said `FULL_OBJECT`.

**Fix.** Each checksum of a completion must be that of the whole object, or that of its parts' checksums. Each of a listed part must be the one that was kept with that part.

**Test.** `a_completion_is_held_to_each_checksum_that_it_gives` fails without the fix. The tester's script now finds all well.

**Cost.** A client that lists a part with a checksum which it did not upload that with gets `InvalidPart`, even if that is true.
