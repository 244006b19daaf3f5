# K25: some S3 clients keep an old copy of the same size

**Who found it.** A model that turned the known limits into scripts.

**Cause.** `aws s3 sync` never looks at an ETag, and fetches a file of the same size only if that is *older* than its copy. `rclone --checksum` goes by size alone when an ETag is no MD5.

**Fixed for rclone.** Its `HEAD` now gets `x-amz-meta-md5chksum`, which the laptop works out by reading the file (`s3/late_md5.rs`). It does so only if the name has had another version of that size, or a longer one that grew, hidden ones included.
A doubtful file, and one that cannot be read, gets an MD5 that no copy has. rclone then fetches it, and is told what is wrong.

An MD5 in the label would need no reading. But it costs every `put` a pass of MD5 and 16 bytes of radio, and does nothing for files that are saved already. For a file that grows, the gateway would have to keep the hash's state, which has plaintext in it.

**Cost.** Each `HEAD` of rclone's looks at the name's versions. A file that has a lookalike is read once more after each start of the laptop's node, with or without `--checksum`, since the request is the same.

**Still open for `aws s3 sync`,** which keeps such a copy from Amazon's own S3 too. It goes only by a listing's size and date, so each new version would need a false date, earlier than the last one's.
The client that the tests drive sends the same listing for `aws s3 ls`, and for a sync in the other direction. The first would show the false date, and the second would upload the file again at every run. That was argued, and not built.

**Tests.** The script in `testing/known/settled` is for rclone. The one in `bugs` is for `aws s3 sync`, and is expected to fail.
