# lens10: retracting one gauge takes the rows of another

**Who found it.** The model tester `lens`, on the unchanged programs of `2e17df333`.

**How it showed.** `rows '*/north*'` loses 90 of 100 honest rows, with exit 0. Its warning points to `get`, which says nothing. `settle` lasts only until the next row.

**What it takes.** Another rain gauge's stuck log is retracted.

**What it breaks.** P171, ROWS.md's "two patterns".

**Cause, from reading that commit.** `cli/src/commands/rows/serve.rs:141` compares all of a station's retractions; `reader/src/list/as_written.rs:55`.

**A fix to try.** Compare only files that match, or that `get` ties together. Settle whole files.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
