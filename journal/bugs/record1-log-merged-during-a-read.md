# record1: `get -r` dropped a log that was merged during the read

**How it showed.** A model that checked records of requests found it. It exited 0 without 200 of 500 rows.

**Cause.** A file that had left its name was looked for again only if it had been renamed.

**Fix.** A merge now [names the files that have its rows](../leaving-a-listing.md), and those are read again. `tail` prints the rows that such a file has gained.

**Test.** The tester's script, which holds the command on a full pipe.
