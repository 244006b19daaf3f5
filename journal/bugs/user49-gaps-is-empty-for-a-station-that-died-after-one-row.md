# user49: gaps is empty for a station that died after one row

**Who found it.** The model tester `user`, on the unchanged programs of `2e17df333`.

**How it showed.** `--gaps` lists nothing for a week with exactly one row.

**What it breaks.** ROWS.md.

**Cause, from reading that commit.** `crates/table/src/gaps.rs:72,101`.

**A fix to try.** Report it, as for `no_rows`.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
