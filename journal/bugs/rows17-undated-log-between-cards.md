# rows17: an undated log that was rotated between two cards was served twice

**Who found it.** A model that attacked the first fixes.

**How it showed.** S3 gave 500 rows for 300.

**Cause.** Since ops9, only a date showed that rows cannot recur.

**Fix.** So do readings that vary. The numbers must step from row to row in at least 32 ways, where a clock and a count have about five. A few undated rows still prove nothing.

**Test.** Its script in `testing/known/settled`, which failed before.
