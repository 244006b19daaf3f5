# user70: campbell mixed array loses its shorter rows

**Who found it.** The model tester `user`, on the unchanged programs of `2e17df333`.

**How it showed.** In Campbell's mixed arrays, every row shorter than the longest so far is refused.

**What it breaks.** ROWS.md.

**Cause, from reading that commit.** `crates/rows/src/parser.rs:343`.

**A fix to try.** Allow that with no header.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
