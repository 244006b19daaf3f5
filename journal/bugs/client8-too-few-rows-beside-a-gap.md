# client8: `tail` exited 0 with 1 row of 100

**How it showed.** A model that tested the clients found it. The other 99 lay in a gap.

**Cause.** The gap's end was taken for the file's start.

**Fix.** It prints the rows that it has, and exits with 3 unless it has `--stale`.

**Test.** `too_few_last_rows_beside_a_gap_are_a_lack`.
