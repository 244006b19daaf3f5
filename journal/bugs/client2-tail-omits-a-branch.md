# client2: `tail` left out the live log after a restore

**How it showed.** A model that tested the clients found it. It printed the old card's last row alone.

**Cause.** Both sides of a fork have one file id, and `tail` skipped an id that it had met.

**Fix.** It skips only rows that it has printed, and none of a branch.

**Test.** `the_last_rows_of_both_sides_of_a_fork_are_given`.
