# user72: toa5 with a unit of 1 is refused

**Who found it.** The model tester `user`, on the unchanged programs of `2e17df333`.

**How it showed.** A TOA5 unit of `1` makes every query exit 3.

**What it breaks.** ROWS.md.

**Cause, from reading that commit.** `crates/rows/src/head.rs:100`.

**A fix to try.** Take its three lines as they are.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
