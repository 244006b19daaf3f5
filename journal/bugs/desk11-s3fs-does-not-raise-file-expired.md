# desk11: s3fs did not raise `FileExpired`

**Who found it.** A model that attacked the fixes.

**Cause.** s3fs knows a failed `If-Match` by the words of Amazon's message, and ours had none.

**Fix.** The refusal has those words.

**Test.** The script in `testing/known/settled`, which failed before.
