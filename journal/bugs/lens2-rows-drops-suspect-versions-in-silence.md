# lens2: rows drops suspect versions in silence

**Who found it.** The model tester `lens`, on the unchanged programs of `2e17df333`.

**How it showed.** `rows` lacks 48 of 96 rows, which are suspect and undecided, with exit 0 and no warning.

**What it takes.** A stolen gateway's replacement saves the same name.

**What it breaks.** P171, P82.

**Cause, from reading that commit.** `reader/src/list/every_file.rs:80,96` drops suspect versions, and warns only of the latest.

**A fix to try.** Raise a doubt for each undecided version.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
