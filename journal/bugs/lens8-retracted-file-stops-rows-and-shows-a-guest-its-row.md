# lens8: retracted file stops rows and shows a guest its row

**Who found it.** The model tester `lens`, on the unchanged programs of `2e17df333`.

**How it showed.** `rows` exits 1, and quotes a retracted row to a guest. With `--order`, the retracted file turns 1 February into 2 January, with exit 0.

**What it takes.** A retracted file outside the pattern has a date such as `03/04/2026`.

**What it breaks.** Q231, P44, Q4.

**Cause, from reading that commit.** `table/src/table.rs:48,67` takes in retracted files.

**A fix to try.** Leave them out of both checks.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
