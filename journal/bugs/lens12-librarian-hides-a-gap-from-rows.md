# lens12: librarian hides a gap from rows

**Who found it.** The model tester `lens`, on the unchanged programs of `2e17df333`.

**How it showed.** A day inside a log's gap gives an empty table, with exit 0. `--from-batches` exits 3.

**What it takes.** A librarian has indexed both sides.

**What it breaks.** P173, P39, Q14.

**Cause, from reading that commit.** `reader/src/library/times.rs:86` sees only gaps within one leaf. The journal notes this, and takes it to break no promise.

**A fix to try.** Read the leaves on both sides of a hole.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
