# probe7: one bad read forgets a write off

**Who found it.** The model tester `probe`, on the unchanged programs of `2e17df333`.

**How it showed.** A write-off is forgotten, and `sync` exits 3 until it is made again.

**What it takes.** `EIO` on `files/unannounced` at one start.

**What it breaks.** B14, P20.

**Cause, from reading that commit.** `crates/sync/src/cx.rs:248`.

**A fix to try.** Use `load_earlier`, or refuse to start.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
