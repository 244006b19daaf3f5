# H64: a restart alone told that `over_allowance` had ended

**How it showed.** A tester of the clients found it. The archive that sends messages was restarted between two syncs of a gateway that it had refused, and told of the alert's end a minute later.

**Cause.** The refusal was only in memory, and came back only when the gateway tried again.

**Fix.** It is kept in `data/files/over-allowance`, with that producer's usage. One from before a start keeps up the alert, but excuses no fetch: a catch-up still tries for that producer's data.

**The other alerts, from reading.** `suspect_cap` and `fork_refused` are in files already. An archive with a `cold_store` tries its bucket at each start, so `cold_store_down` is back before its end could be told.

**Test.** `a_restart_does_not_end_the_alert_but_excuses_no_fetch` failed without the fix. The tester's script passes.

**Cost.** One small file.

**Attacked.** A tester's run of the script passed. The alert also outlasted a kill. It ended once the allowance was raised and the gateway had synced, and another kill did not bring it back.
