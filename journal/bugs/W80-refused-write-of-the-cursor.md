# W80: one refused write of `outbox/cursor` left a false conflict for good

**How it showed.** A tester of the core found it, on ext4 over a card that failed one block write. The save failed as unconfirmed, and was sent. After a restart, every later version of that name warned of another disk.

**Cause.** The failed fsync dropped the page with the new trail. Later writes changed only a few bytes of it, and Linux read the rest back from the card. The log that could have completed the trail was then deleted.

**Fix.** A page of that file is only ever written whole, from memory, and after a failed fsync both are written again before the next (`outbox/pages.rs`). Fsyncs of it take turns, since Linux tells only one of a failure.
A start always writes what it has read, since that may be in the cache only.

**The other files that are overwritten in place.** The watcher's cursors go to a new file after any failure. A log that fails an fsync is cut back, and takes no more. A store whose commit fails takes no more until it is opened again.
Every failed fsync drops that file's cache, so the next start sees what the disk really has.

**Test.** `a_trail_that_a_failed_fsync_dropped_is_written_again_before_its_log_goes` and `a_note_is_durable_though_another_threads_fsync_was_told_of_its_failure` failed without the fix. The tester's script passes.

**Cost.** None on the card, which was written by pages anyway.

**Attacked.** A tester's run of the script passed. Two runs under load, with 67 failed block writes, 54 kills and 58 power cuts, confirmed 2,043 saves. None was lost, and no final read warned of a conflict.
