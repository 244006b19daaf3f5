# port13: a file of state that was padded with zeros was never saved

**Who found it.** A model that tested the watched folder with loggers' own habits.

**How it showed.** None of ten versions arrived, and there was no alert.

**Cause.** Text that was overwritten could not be told from zeros that were filled in.

**Fix.** Only the text of an unended line is hashed.

**Test.** Its script in `testing/known/settled`, which failed before.
