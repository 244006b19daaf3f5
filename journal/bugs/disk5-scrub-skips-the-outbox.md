# disk5: rot in a held-back file was silent until its original had gone

**Found by** a model that tested failing disks.

**How it showed.** Twenty scrub intervals after the rot, all seemed well. The camera then deleted its copy.

**Cause.** The scrub read only the store.

**Fix.** A running node also reads its outboxes, at least once a day, and goes on from where it was after a restart.

**Test.** `the_scrub_finds_rot_in_a_file_that_is_held_back_while_the_logger_still_has_it`. The tester's script needs `--allow-held-back` in its set-up now.
