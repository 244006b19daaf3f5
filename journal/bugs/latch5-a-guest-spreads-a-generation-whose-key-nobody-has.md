# latch5: a guest spreads a generation whose key nobody has

**Who found it.** The model tester `latch`, on the unchanged programs of `2e17df333`.

**How it showed.** The whole fleet seals to a generation whose secret no laptop has. Every later `put --wait` succeeds, and no laptop opens the data, though a second admin is running. No alert is about keys.

**What it takes.** An admin removes a machine with one archive in reach. A guest syncs there, and then elsewhere. That archive and the admin's laptop are lost.

**What it breaks.** B3, P94.

**Cause, from reading that commit.** Only a gateway's connection carries envelopes with a generation's record: `crates/sync/src/keys/relay.rs:105`. A letter encloses only those of a laptop's held-back generations: `crates/sync/src/engine/courier.rs:45`.

**A fix to try.** An admin's laptop that lacks the current generation should raise an alert and supersede it, as `recover keys` does. Also send the envelopes with every carrier.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
