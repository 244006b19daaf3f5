# W150: pandas mixed two versions of a Parquet file

**How it showed.** A tester of the clients found it, with no fault. Beside a writer that saved a name ten times a second, `pandas.read_parquet` gave a table that was never saved, in about 35 reads of 80.

**Cause.** pyarrow opens the name for its footer, closes it, and opens it again for its pages. Each opening looked the name up afresh.

**Fix.** pyarrow wraps the file system in a new handler for each read or dataset. All openings through one handler now get the version of its first (`python/blindmesh/queries.py`).

**Test.** `test_pandas_reads_one_version_of_a_parquet_file_that_is_saved_meanwhile` failed without the fix.

**Cost.** A dataset, or a `PyFileSystem` that is made by hand, goes on reading the version that it began with. It warns once there is a later one.

**Attacked.** A tester reran the first script, which did not show the bug. Nor did 80 reads through `pyarrow.parquet.read_table` while the name was being saved.
