# keel6: write that has moved to three dark archives is proved lost

**Who found it.** The model tester `keel`, on the unchanged programs of `2e17df333`.

**How it showed.** A write that three dark archives hold is proved lost. `sync` says so, and the archives raise `keys_lost`.

**What it takes.** With shares, stand-ins sign for a log's first write. The keepers fetch it. The stand-ins get new disks, one at a time. Then the keepers are dark, and the others restart.

**What it breaks.** Q123, Q129.

**Cause, from reading that commit.** crates/sync/src/losses/rule.rs:72 protects an announced write only while one of its pledgers is unheard. With shares the copies move, and the pledge is not renewed.

**A fix to try.** Also wait for the producer's unheard keepers, or pledge a run again when its pledgers no longer hold it.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
