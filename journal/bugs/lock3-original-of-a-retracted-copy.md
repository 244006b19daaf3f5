# lock3: S3 refused the original of a retracted copy

**Found by** a model that attacked the fix of [back1](back1-retracted-rows-in-a-copy.md). It was a regression.

**How it showed.** An admin retracted a needless copy of a log. The log then got a 409, with advice to retract it too.

**Cause.** Any file with equal rows counted as the copy.

**Fix.** One that was begun before the retracted file does not. Two that are first saved in one look have no true order, so S3 no longer refuses for this doubt, and the advice is gone.

**Test.** Its script in `testing/known/settled`.

**Cost.** S3 tells of a true copy only in its header. A read misses rows that are copied onto the end of an older log while their own file stays. A follower still warns of the original.
