# loss8: A plain file that was named like a side file was never saved

A model that attacked the fixes found it. A binary `event-journal` began with eight zeros, and was left out with no alert.

**Cause.** The fix of spec5 took zeros for the start of a journal, even with no database.

**Fix.** Zeros count only beside a database that is still empty.

**Cost.** A spent journal whose database has gone is saved as a file. SQLite ignores such a journal.

**Test.** The bug's script, in `testing/known/settled`, which failed before the fix.
