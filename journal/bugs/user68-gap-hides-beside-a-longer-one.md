# user68: gap hides beside a longer one

**Who found it.** The model tester `user`, on the unchanged programs of `2e17df333`.

**How it showed.** `--gaps` hides a two-day gap before a longer last one.

**What it breaks.** ROWS.md.

**Cause, from reading that commit.** `crates/table/src/gaps.rs:75`.

**A fix to try.** Ignore a side with one step.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
