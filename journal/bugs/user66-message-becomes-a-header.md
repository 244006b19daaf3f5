# user66: message becomes a header

**Who found it.** The model tester `user`, on the unchanged programs of `2e17df333`.

**How it showed.** The message `Time,synchronised` silently renames the later readings.

**What it breaks.** P170.

**Cause, from reading that commit.** `crates/rows/src/parser.rs:361`.

**A fix to try.** Require a known heading.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
