# lens17: one stations date stops the follower of all

**Who found it.** The model tester `lens`, on the unchanged programs of `2e17df333`.

**How it showed.** The alarm exits, and so misses another station's flood.

**What it takes.** One ambiguous date at any station.

**What it breaks.** P35, Q14.

**Cause, from reading that commit.** `table/src/session.rs:205` fails the whole table.

**A fix to try.** Leave that file out, as a lack.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
