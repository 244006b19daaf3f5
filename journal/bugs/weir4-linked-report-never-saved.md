# weir4: a second link to a text file was never saved

**Who found it.** A model that attacked the fix.

**How it showed.** `latest.report` was not found.

**Cause.** The fix of rows14 took any text for a log.

**Fix.** It must look like rows, or be open for writing.

**Test.** Its script in `testing/known/settled`, which failed before.
