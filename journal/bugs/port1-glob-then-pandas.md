# port1: pandas and DuckDB missed a log that was rotated after a `glob`

**Who found it.** A model that tested the clients in a later round.

**How it showed.** A script got 2 rows of 102.

**Cause.** pandas makes a new file system for each URL, and DuckDB's own `glob` of each name replaced the note.

**Fix.** A machine's file systems share their notes, and a `glob` with no wildcard makes none.

**Test.** The script, with and without `--duckdb`.

**Cost.** None.
