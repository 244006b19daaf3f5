# user52: ambiguous dates take another files order

**Who found it.** The model tester `user`, on the unchanged programs of `2e17df333`.

**How it showed.** Ambiguous dates silently take another file's order. July becomes January to March.

**What it breaks.** ROWS.md.

**Cause, from reading that commit.** `crates/table/src/table.rs:52`.

**A fix to try.** Say what was assumed.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
