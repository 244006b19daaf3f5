# W113: s3fs read a doubtful file as empty, in silence

**How it showed.** A tester of the clients found it. A logger's file had lost all its rows, and a `GET` of it gave 409. But s3fs, which pandas and dask use, had seen its size in a listing, and so sent no request.

**Cause.** A listing cannot warn, and counts on a fetch to follow. None follows for no bytes.

**Fix.** A listing gives such a file one byte, as it gives it a false date and ETag.

**Test.** `a_doubtful_file_that_is_empty_is_not_read_from_its_listing` failed without the fix.

**Cost.** That size is not true.

**Attacked.** Its script found all well. No other client was tried.
