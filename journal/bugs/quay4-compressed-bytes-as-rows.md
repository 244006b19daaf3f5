# quay4: `tail` printed small compressed files as rows

**Found by** a model that tested the newest fixes. It was a regression.

**How it showed.** Of 100 small gzip files, 16 gave rows of Latin-1 with control characters.

**Cause.** Only a line with a zero counted as noise, and a short file may have few.

**Fix.** Bytes are not text if they begin as gzip does, or if one in forty is a control that no logger uses, of at least six kinds.

**Test.** Its script in `testing/known/settled`.

**Cost.** A stretch of a log that is over a third garbage counts as noise even if it has no zero.
