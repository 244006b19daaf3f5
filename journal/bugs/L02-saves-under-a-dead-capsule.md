# L02: one bad sector loses every later save

**How it showed.** After the first 4 KiB of a log were zeroed, a gateway confirmed twenty saves and lost each, with the link up.

**Cause.** Both copies of the capsule lay in that sector, and the open log went on pointing at them.

**Fix.** A spacer of 4 KiB now lies between the copies, so that one sector costs neither earlier nor later objects, even before anything has noticed it. A log in which anything is found rotten or unreadable, or whose
write fails with an I/O error, takes no more saves. Before each group of saves the capsule is read back from the medium, and written again if it is not intact.

**Test.** `no_one_sector_has_both_copies_of_a_capsule`, `no_save_rests_on_a_capsule_that_was_found_damaged` and `a_bad_sector_at_the_end_of_a_log_refuses_one_save_at_most`. Without its part of the fix, each finds the later save missing or refused.

**Cost.** 4 KiB on the card for each capsule in each log, and one more kind of record. Older logs are read as before. Two small reads of the card for each group of saves.

**Attacked.** The recorded check zeroed a longer stretch, with both copies, on a gateway with no link. Nothing read it, so later saves were confirmed and lost. Hence the reading back:
`no_save_rests_on_a_capsule_that_is_damaged_though_nothing_has_read_it`.

A later attack zeroed the log on the medium, under ext4's page cache, and the next save was lost in four runs of four. Linux caches several pages as one piece, and keeps a piece that is dropped only in part,
so the reading back had come from the cache. The whole log is now dropped, and `no_save_rests_on_a_capsule_that_only_the_page_cache_still_has` finds the save missing without that.
It costs a read of the log's last page for each group, and a backlog is sent from the card rather than the cache. A log that was zeroed whole, twice, or with held rows, or cut to nothing, lost no later save.
