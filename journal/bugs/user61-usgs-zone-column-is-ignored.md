# user61: usgs zone column is ignored

**Who found it.** The model tester `user`, on the unchanged programs of `2e17df333`.

**How it showed.** USGS's `lev_tz_cd` is ignored: seven hours out with `--zone UTC`. Real file.

**What it breaks.** ROWS.md.

**Cause, from reading that commit.** `crates/rows/src/clock.rs:90`.

**A fix to try.** Accept USGS's other names.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
