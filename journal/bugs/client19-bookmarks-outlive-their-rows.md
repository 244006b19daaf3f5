# client19: a power cut kept the bookmarks and lost the rows

**How it showed.** A model that tested the clients found it. `tail --follow >> rows.txt` lacked 288 rows for good.

**Cause.** The rows were only flushed before the bookmarks were made durable.

**Fix.** Standard output is synced first, if it is a plain file. That is one more sync for each saving of the bookmarks.

**Test.** The tester's script, which cuts the power of a disk of its own.
