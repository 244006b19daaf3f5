# user51: zone puts the repeated hour on top of the first

**Who found it.** The model tester `user`, on the unchanged programs of `2e17df333`.

**How it showed.** `--zone` puts autumn's repeated hour on top of the first. Silent if the values are equal.

**What it breaks.** P170.

**Cause, from reading that commit.** `crates/table/src/query.rs:156`.

**A fix to try.** Follow the file's order, or warn.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
