# W125: rclone kept an old copy when a logger's clock was stuck

**How it showed.** A tester of the operator's tools saw it in the code. A file was saved again with the same size and time. `rclone copy` kept the old copy, and exited 0. `get -r` was right.

**Cause.** rclone compares sizes and times. Amazon dates an upload itself, but here the date is the file's own.

**Fix.** rclone prefers `x-amz-meta-mtime`, which has fractions of a second. A version that shares its second with another now gets one, whose microseconds come from
its id (`s3/read.rs`). What came through S3 has only the metadata that it came with, as with Amazon.

**Test.** `rclone_fetches_a_version_that_has_the_size_and_the_date_of_the_last` kept the first reading without the fix.

At first every client got that header. `testing/together` rightly failed on it, as metadata that nobody had saved. So now only a client that calls itself rclone does.

**Not changed.** `aws s3 sync` kept the old copy even when the new one was dated 100 s later. That is its rule for files of one size, whatever the server, and it looks at no ETag.
Only a false date could move it. `rclone copy --checksum` has no MD5 to compare, and falls back on the size. S3.md and KNOWN-LIMITS.md say so.

**Cost.** One more query of the catalog for each `HEAD`, and each `GET` of a whole file. rclone fetches each file that has such a version once more.

**Attacked.** `rclone copy` followed four versions of one size and second, the retraction of the last, and another from a wiped gateway. Its copy was right each time.
