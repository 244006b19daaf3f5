# W154: a deleted file that was downloaded again had every row twice, with no warning

**How it showed.** A tester of the clients found it with no fault at all. `--watch-delete` deleted a table of 400 rows. The logger's tool wrote all of it again, with ten more, and one look fell within its first 4 kB.
`get` gave 810 rows, and did not warn. That breaks P58. So did a short file that was copied in again as it was, and then grew.

**Cause.** The starts of the two files were compared only at the join. One that was still too short for that was taken to begin otherwise, and its next rows made the join sure. Only rows whose times the gateway can read were caught.

**Fix.** The hash of the deleted file's start stays until the new one is long enough to compare. If they are the same, the new one is saved again as a file of its own, and as a [takeover](W92-deleted-rows-that-are-still-silent.md).
The name then reads as the copy, and a read names the joined version until an admin settles that. A short file of the same length, with the same last time, is joined in doubt for good.

**Test.** `a_copy_of_a_deleted_file_that_comes_over_several_looks_repeats_no_row_in_silence` fails without the fix.

**Cost.** A cursor gains a field. Up to 4 kB is sent twice, and S3 refuses the name until the warning is settled.

**What is left** is part of [W129](W129-longer-copy-of-a-short-file.md), since no hash of under 4 kB may outlive its file. Until the copy has that much, it looks just as rows that are appended do.

**Attacked.** The script that showed it now passes. Sixty random loggers under `--watch-delete`, with stops or kills, repeated no row and lost none in silence, in four runs.
