# L02: one bad sector loses every later save

**How it showed.** After the first 4 KiB of a log were zeroed, a gateway confirmed twenty saves and lost each, with the link up.

**Cause.** Both copies of the capsule lay in that sector, and the open log went on pointing at them.

**Fix.** A spacer of 4 KiB now lies between the copies, so that one sector costs neither earlier nor later objects, even before anything has noticed it. A log in which anything is found rotten or unreadable, or whose
write fails with an I/O error, takes no more saves.

**Test.** `no_one_sector_has_both_copies_of_a_capsule`, `no_save_rests_on_a_capsule_that_was_found_damaged` and `a_bad_sector_at_the_end_of_a_log_refuses_one_save_at_most`. Without its part of the fix, each finds the later save missing or refused.

**Cost.** 4 KiB on the card for each capsule in each log, and one more kind of record. Older logs are read as before.
