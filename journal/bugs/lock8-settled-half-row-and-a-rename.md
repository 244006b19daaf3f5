# lock8: S3 refused a settled half row again at each rename

**Found by** a model that attacked the readers' newest fixes. It was a regression of the fix of K14.

**How it showed.** An admin settled such a log, it was rotated, and S3 gave a 409 again.

**Cause.** Only the last part was asked whether it was settled, and a rename is a new part.

**Fix.** Any part that ends at the same offset counts, in both readers.

**Test.** Its script in `testing/known/settled`.

**Cost.** None.
