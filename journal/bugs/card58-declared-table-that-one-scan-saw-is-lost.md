# card58: declared table that one scan saw is lost

**Who found it.** The model tester `card`, on the unchanged programs of `2e17df333`.

**How it showed.** Four of ten tables of ended rows are lost, though a scan saw each.

**What it takes.** A declared table is overwritten after more than one scan, but less than two.

**What it breaks.** P58, Q159.

**Cause, from reading that commit.** `matching/mod.rs:216` puts the file off, and keeps nothing.

**A fix to try.** Spool it when it is first seen.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
