# late2: a database without its journal was saved torn after a restart

**Who found it.** A model that attacked the first fixes.

**How it showed.** A renamed database read with half of a transaction that was never committed.

**Cause.** That it needed its journal was known only in memory.

**Fix.** Its cursor keeps the time at which it was seen torn, and it is not saved while it has that time. If no look saw it, a hot journal with no database holds back each database of the length that it names, unless that has a new commit. After `watch-finished-after` this is an alert.

**Test.** `a_database_that_is_parted_from_its_journal_is_not_saved_torn_after_a_restart`, and the script.
