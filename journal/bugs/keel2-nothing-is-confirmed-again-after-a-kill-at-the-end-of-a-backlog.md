# keel2: nothing is confirmed again after a kill at the end of a backlog

**Who found it.** The model tester `keel`, on the unchanged programs of `2e17df333`.

**How it showed.** Every later `sync` and `put --wait` waits 45 s, and exits 3 with "too few archives are in reach to announce it". All archives are up, and the data reads. There is no alert. A restart and `write-off` do not help.

**What it takes.** A gateway is killed just as the last batch of a backlog lands. The backlog is a new gateway's first, or one that waited through a removal.

**What it breaks.** B14, P3, P4, P26, P98.

**Cause, from reading that commit.** A start works out the owed runs that it had not saved (crates/sync/src/publisher/owed.rs:77). `runs_at` (owed.rs:371) takes a run's base from the tip at that position, and not from the batch's own `prev`.

**A fix to try.** Take bases from the stored batches, and never join two runs without that proof. Split an owed run that cannot be proved, so that stuck gateways recover.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
