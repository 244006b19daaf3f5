# probe12: one stale answer erases a proved loss

**Who found it.** The model tester `probe`, on the unchanged programs of `2e17df333`.

**How it showed.** A proved loss is erased for good. `sync` exits 0 with no alert, though no archive has the write.

**What it takes.** The gateway asks an archive that still believes the dark, wiped holders' old lists.

**What it breaks.** Q122, Q123, Q128.

**Cause, from reading that commit.** `crates/sync/src/publisher/asking.rs:220`, `crates/sync/src/losses/rule.rs:29`.

**A fix to try.** Take a write for found only from live copies, or on three signatures.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
