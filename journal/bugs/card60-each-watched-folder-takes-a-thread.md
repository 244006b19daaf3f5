# card60: each watched folder takes a thread

**Who found it.** The model tester `card`, on the unchanged programs of `2e17df333`.

**How it showed.** Four watched folders take nine threads.

**What it takes.** Several `--watch` flags.

**What it breaks.** P112.

**Cause, from reading that commit.** `cards.rs:67`.

**A fix to try.** Reword the promise.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
