# user50: gaps calls rows on a silent gateway never recorded

**Who found it.** The model tester `user`, on the unchanged programs of `2e17df333`.

**How it showed.** With `--until`, rows on an unreachable gateway are called `never_recorded`.

**What it breaks.** ROWS.md: `unheard`.

**Cause, from reading that commit.** `crates/table/src/gaps.rs:111`.

**A fix to try.** Ask whether anything later arrived.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
