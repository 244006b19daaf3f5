# probe4: equal rosters give different seats

**Who found it.** The model tester `probe`, on the unchanged programs of `2e17df333`.

**How it showed.** Machines with one roster digest disagree on who has a seat.

**What it takes.** Two admins retire one archive, and one has its will.

**What it breaks.** B5, B17, P86.

**Cause, from reading that commit.** `crates/roster/src/merge.rs:209`.

**A fix to try.** Derive heirs from the graph.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
