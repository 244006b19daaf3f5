# user42: last is old after a clock reset

**Who found it.** The model tester `user`, on the unchanged programs of `2e17df333`.

**How it showed.** After a clock reset, `--last 1` silently gives the old level.

**What it breaks.** ROWS.md.

**Cause, from reading that commit.** `crates/table/src/scan.rs:361` warns only with a period.

**A fix to try.** Warn with `--last` too.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
