# tide12: a gateway was retired beside unsent files

**Who found it.** A model that tested the core, on real processes.

**How it showed.** `remove --not-stolen` said nothing of unsent files after a restart, after a partial export, or if they were saved since the last visit.

**Cause.** No report was taken for proof that nothing waits.

**Fix.** The first two are refused: see [yard11](yard11-restart-forgets-a-backlog.md) and [yard3](yard3-couriers-backlog-stranded.md).

The third is not refused. A gateway can save a file just after any report, so no laptop ever has proof. To refuse every retirement would teach operators `--force`, which also skips the checks that can be made, and a limit on the report's age would be a guess. So the plan says that it cannot tell, and to look at the card. The removal deletes nothing, and `export` still rescues those files.

**Cost.** One more line in the plan.

**Test.** `tide12` in `testing/known/settled`.
