# H134: a gateway with a shift due and a log set aside sent nothing

**How it showed.** A tester of the core found it in a random history. A backup that had missed eight or more eras was copied over a gateway's folder, which set aside a log with an unsent object.
Nothing more was sent until a restart, with every archive up.

**Cause.** The shift waited for the strays. Those waited for the lane, which a flight held that could not be signed until the shift was made.

**Fix.** Strays call the shift off.

**Test.** `a_log_that_a_backup_has_displaced_is_sent_though_the_backup_has_missed_many_cards` timed out without the fix.

**Cost.** The log forks there, which costs one run.

**Attacked.** Twelve backups were copied over a card with unsent objects, with kills. None lost anything or stalled. That shows only that nothing got worse, since the one of them that was tried without the fix passed too.
