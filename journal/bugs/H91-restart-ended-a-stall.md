# H91: a restart ended the alerts of a gateway that was still stuck

**How it showed.** The checker of recorded runs restarted a gateway whose data got nowhere. `--notify` sent "No longer so" for `no_progress`, and `not_replicating` ended for 20 s.

**Cause.** Both rest on counts that were only in memory.

**Fix.** Those two and `batch_refused` are noted in `data/files/stuck`. After a start they stand until a batch is replicated, or nothing waits (`engine/backstop.rs`).

**Test.** `a_restart_does_not_end_the_alerts_of_a_gateway_that_is_still_stuck` found neither alert after the restart, without the fix.

**Cost.** One small write when such an alert begins or ends. If a restart is the cure, the alert lasts until the first batch has landed, however large that is.
An archive's `no_progress` for what it has yet to fetch is not noted. After a restart it says that it is catching up, and its check does not pass.

**Attacked.** The alert outlasted a stop, but also its cure: [H92](H92-stall-that-never-ended.md).
