# user41: columns drops rows after copytruncate

**Who found it.** The model tester `user`, on the unchanged programs of `2e17df333`.

**How it showed.** After copytruncate the log has no header. `--columns` silently drops every new row, so the flood alarm stays quiet.

**What it breaks.** P170, P171.

**Cause, from reading that commit.** `crates/table/src/scan.rs:425`; `table.rs:102` warns only of used sources.

**A fix to try.** Exit 3.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
