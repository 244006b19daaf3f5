# W23: DuckDB kept an old version that had the same time

**How it showed.** A second query gave the rows of the version before.

**Cause.** DuckDB caches while `modified()` stays in the same second, and two versions can share one.

**Fix.** `modified()` remembers which fingerprint it gave each second of a name, and dates any other version a second later. `info` still has the logger's time.

**Test.** `test_duckdb_reads_a_new_version_that_has_the_time_of_the_old` got the old row without the fix.

**Cost.** One entry in memory for each version that `modified()` has been asked about.

**Attacked.** Six versions, whose times went back and forth among three seconds, were queried through a pattern. Each query gave the latest.
