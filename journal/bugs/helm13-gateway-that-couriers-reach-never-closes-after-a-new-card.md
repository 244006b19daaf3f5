# helm13: gateway that couriers reach never closes after a new card

**Who found it.** The model tester `helm`, on the unchanged programs of `2e17df333`.

**How it showed.** `close --offline` fails at every visit with "1 unsent object", though the logger has stopped. Each visit makes one more.

**What it takes.** A gateway that only couriers reach has once had a new card. It also came in 3 of 12 random plays with no change of card, but with priorities and restarts.

**What it breaks.** Q75.

**Cause, from reading that commit.** Each courier's file shows the old batch again. The trail has forgotten it (`store/src/outbox/trail.rs:157`), so the watcher saves another empty part (`frontends/src/watch/tracker/vouching.rs:31`).

**A fix to try.** Remember a digest of what couriers have shown, as for archives.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
