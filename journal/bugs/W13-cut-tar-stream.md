# W13: `put --tar` takes a stream that broke off for whole

**How it showed.** A stream that ended between two files, or before the first, gave exit 0 and no word.

**Cause.** The tar library takes the end of its input for the end of the archive.

**Fix.** A stream that runs out before a block of zeros is a failure. The files before that stay saved, and are listed.

**Test.** `a_tar_stream_that_breaks_off_between_files_is_a_failure`, which without the fix sees exit 0. The test of a slow stream sent no end marker, and now sends one.

**Cost.** A program that makes tar streams with no end marker now gets exit 1.

**Attacked.** A stream with a file of zeros and a long name was cut at eleven places before its end marker. Each gave exit 1.
