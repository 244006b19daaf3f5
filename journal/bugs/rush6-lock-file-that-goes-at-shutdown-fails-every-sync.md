# rush6: a lock file that goes at shutdown fails every sync

**Who found it.** The model tester `rush`, on unchanged programs.

**How it showed.** The class is WRONG. The last scan before a clean stop is the first to see a lock file of four bytes, which the logger then removes. At the next start `watch_unsaved` says that "a file that has gone" has lost rows, and `sync` exits 3. No log lacks anything, and the cure is to mend a file that has no name. By docs/WATCHING.md that lasts for a day or until a restart, and is meant only for logs. It showed in 2 plays of 2. `2e17df333` does not have it (0 of 2), nor has the control (0 of 2). With mixed loggers that had lock, status and picture files, the same alert followed 7 of 12 kills.

**Cause.** `tell_of_missed` in `matching/remnants.rs` counts any file as a log if `name.is_none() && cursor.unended.is_some()`, since it might have been declared. That holds even with no `watch-logs` at all.

**Fix.** The scan that leaves a file's last bytes knows its name, and notes in `Unended::is_no_reading` whether it is a log: one that is declared, has grown, or shows rows. No guess is needed once the name has gone.

**Cost.** One optional field of a cursor. A cursor that an earlier build wrote lacks it, and counts as a log's.

**Test.** `testing/known/settled/rush6_lock_file_that_goes_at_shutdown_fails_every_sync.py`, and `a_file_that_goes_while_the_gateway_is_off_is_a_failure_only_if_it_had_a_reading`.
