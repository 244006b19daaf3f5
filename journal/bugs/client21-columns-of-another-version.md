# client21: DuckDB read one version's rows under another's columns

**How it showed.** A model that tested the clients found it. With `union_by_name`, it summed volts as rain.

**Cause.** DuckDB closes each file once it has learnt its columns, and a closed opening was forgotten.

**Fix.** Its second opening since a `glob` gets the version of its first, with a warning if that is no longer the latest. Another thread's query of the same name in between ends that. See [clients that believe](../clients-that-believe.md).

**Test.** `test_a_query_reads_the_rows_of_the_version_whose_columns_it_has_learnt`.
