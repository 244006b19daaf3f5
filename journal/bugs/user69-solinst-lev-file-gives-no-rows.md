# user69: solinst lev file gives no rows

**Who found it.** The model tester `user`, on the unchanged programs of `2e17df333`.

**How it showed.** Solinst `.lev`: six of 11 real files give no rows, and four get headings such as `=Deg`.

**What it breaks.** ROWS.md.

**Cause, from reading that commit.** `crates/rows/src/head.rs:237`.

**A fix to try.** No header, rather than any line.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
