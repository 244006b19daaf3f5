# keel2: nothing was confirmed again after a kill at the end of a backlog

**Who found it.** The model tester `keel`, on the unchanged programs of `2e17df333`.

**How it showed.** Every later `sync` and `put --wait` waited for 45 s and exited with 3, though all archives had the data.

**Cause.** A start works out the runs that it had not saved. It took the base that one run named for the tip of the run before, and so joined the two. That base was a foretold id which no batch ever had, so no archive could prove the run.

**Fix.** Only a batch that has landed is taken for a tip, and a run keeps the base that its first batch names (`publisher/owed/chains.rs`). Each start also splits any owed run where the store's batches show that it is no chain, so a gateway that is stuck recovers by being upgraded. If its copies have gone, the first `sync` still fails. The next asks the archives to sign for those positions, which ends it.

**Cost.** One more write of the record when a backlog ends behind newer objects.

**Test.** Its settled script, and `a_start_joins_no_runs_by_a_foretold_id_whichever_record_it_finds` in `crates/sync/src/publisher/tests/proofs.rs`, which also starts from a stuck record. The recovery with no copies has no test of its own.
