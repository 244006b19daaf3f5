# desk8: an unfinished result wedged a DuckDB connection

**Who found it.** A model that attacked the first fixes.

**How it showed.** `rel = con.sql(Q); rel.fetchone()` raised for good once the Parquet file was saved again.

**Cause.** The new query was refused while the old relation had the file open. The exception kept `rel` from being replaced, so that never ended.

**Fix.** A query that its own thread has left cannot be running. Its open files are withdrawn, so that they fail if they are read, and the new query gets the new version, with a warning. Another thread's query is still refused.

**Test.** `test_an_unfinished_result_makes_way_for_its_own_threads_next_query_and_then_fails`, and the script.

**Cost.** The old result cannot be finished.
