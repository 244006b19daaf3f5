# user54: rows that begin with a hash vanish

**Who found it.** The model tester `user`, on the unchanged programs of `2e17df333`.

**How it showed.** Dated rows that begin with `#`, such as `#N/A`, silently vanish.

**What it breaks.** P171.

**Cause, from reading that commit.** `crates/rows/src/parser.rs:275`.

**A fix to try.** Tell of a comment that parses as a row.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
