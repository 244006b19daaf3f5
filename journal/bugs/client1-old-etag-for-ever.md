# client1: pandas kept reading a log as it was once listed

**How it showed.** A model that tested the clients found it. Every read after one `ls` in s3fs gave one row of four.

**Cause.** The old ETag of a file that had grown read it as it was, however old.

**Fix.** It passes for ten seconds, or for up to ten minutes of one query. A slower query of a growing file now fails. See [clients that believe](../clients-that-believe.md).

**Test.** `an_old_etag_soon_ceases_to_read_a_file_that_has_grown`.
