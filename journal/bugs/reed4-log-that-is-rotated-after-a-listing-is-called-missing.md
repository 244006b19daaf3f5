# reed4: a log that is rotated after a listing is called missing

**Who found it.** A model tester found it, on the unchanged programs of `2e17df333`.

**How it showed.** The class is WRONG. A client lists `level.csv`. The logger then renames it, or merges it into another file, and has not yet begun the next. Python raises `FileNotFoundError`, and S3 answers 404 `NoSuchKey`. A client that lists again on `NotWhole` or 409 fails, and one that skips missing files has none of the log's rows. The error itself is not silent. It breaks Q243 and Q239. It showed in three plays of three, and all three plays with `--control` were right. The script is `reed4_log_that_is_rotated_after_a_listing_is_called_missing.py`.

**Cause.** Both front ends check their listings only once the name has opened. `_open` (`python/blindmesh/filesystem.py:168`) fails in `info` first, and `Bucket::get` (`crates/frontends/src/s3/read.rs`) fails in `look_up` before `Unread::check`. This comes from reading the code, and was not proved by a patch.

**A fix to try.** If a name that was lately listed is not found, trace its file as for a name that has changed. The reader already says where it went, in `Hint::Moved`.
