# K4: a forced removal or a restatement dropped a write in silence

**How it showed.** It was a known issue, which a model reproduced on real processes. `get` gave the older version, with exit 0 and no warning.

**Cause.** Nothing recorded that the archives had gone unheard.

**Fix.** A note in the roster does, and reads tell of it until the station accounts for its log or an admin writes it off. [Giving up the last copy or key](../last-copies.md) has the design.

**Cost.** Until the write-off, S3 refuses the stations that are in doubt, and laptops list whole the stations that they read.

**Test.** `three_unheard_archives_take_force_and_leave_a_doubt_until_each_log_is_accounted_for`, and `a_restatement_without_the_only_holders_of_a_confirmed_write_stops_reads_until_that_is_written_off`.
