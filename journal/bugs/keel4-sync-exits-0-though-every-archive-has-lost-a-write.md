# keel4: sync exits 0 though every archive has lost a write

**Who found it.** The model tester `keel`, on the unchanged programs of `2e17df333`.

**How it showed.** Every archive has lost a write, and the gateway has asked about it. `sync` exits 0, and the gateway has no alert.

**What it takes.** The gateway has `--disk-budget`, and has dropped its copy.

**What it breaks.** Q123.

**Cause, from reading that commit.** `untold_losses` (crates/sync/src/publisher/asking.rs:277) counts an announced loss only if a copy is held.

**A fix to try.** Count it until it is written off, or correct docs/INTERFACE.md.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
