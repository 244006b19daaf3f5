# card42: file of one unended row is never saved

**Who found it.** The model tester `card`, on the unchanged programs of `2e17df333`.

**How it showed.** Files of one unended row never arrive, though many scans saw them.

**What it takes.** They are deleted within the hour, among over 128 files, or after a minute on a card (`--card`).

**What it breaks.** Q154, Q151.

**Cause, from reading that commit.** `matching/remnants.rs:65` keeps no row that lacks a line before it. `handles.rs:14,17` closes the file.

**A fix to try.** Keep a first line too.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
