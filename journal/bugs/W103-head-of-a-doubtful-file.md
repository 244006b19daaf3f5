# W103: `rclone copy` took its old copy of a doubtful file for current

**How it showed.** A tester of the clients found it. A `GET` of the file gave 409, but `rclone copy` exited 0, and DuckDB answered from its cache.

**Cause.** [W07](W07-s3-says-what-get-says.md)'s fix gave such a file a false ETag only in listings. Its `HEAD` had the true one, so no `GET` followed.

**Fix.** That `HEAD` now has only the size and the type, with the listing's date and ETag (`s3/read.rs`). It names the headers to keep, and not those to drop.

**Test.** `no_head_lets_a_copy_of_a_doubtful_file_pass_for_current` failed without the fix.

**Cost.** Such a file's metadata is read by its `VersionId`.

**Attacked.** Its script, with rclone, found all well. No other client was tried.
