# rows14: a log with a second hard link was listed twice

**Who found it.** A model that attacked the first fixes.

**How it showed.** `current.nmea` and `day0.nmea` were both saved.

**Cause.** Only seven endings of a name were taken for a log.

**Fix.** A second link is left alone if its file has lines, has grown or is still empty. A binary log that has two names is merged into the other when one is taken from it.

**Test.** Its script in `testing/known/settled`, which failed before.
