# H59: after two kills, a replicated large object passed for lost

**How it showed.** A tester of the core found it. A gateway with a `--disk-budget` was killed, and again during its next start. It then raised `saved_lost` for an object that three archives had, and reads of the station exited 3.

**Cause.** A log that is set aside needs an empty file for each large body that has been deleted, or the body seems to have vanished. The log was set aside first, and those files were made later.

**Fix.** They are made first. While a log is set aside, a body is replaced by its empty file in one rename (`outbox/gate.rs`).

**Test.** `nor_does_it_after_a_crash_at_any_step_of_setting_its_log_aside` counted a loss at step 7 without the fix. The tester's script no longer shows it.

**Cost.** One more fsync when such a log is cleared.

**Attacked.** A tester killed a gateway with a budget up to four times in a row as it started, most times at a random write, sync or rename in its outbox. In 93 such rounds no loss was counted, and every file read. Power cuts were not tried.
