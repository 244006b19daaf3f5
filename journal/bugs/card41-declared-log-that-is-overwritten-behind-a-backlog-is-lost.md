# card41: declared log that is overwritten behind a backlog is lost

**Who found it.** The model tester `card`, on the unchanged programs of `2e17df333`.

**How it showed.** Whole files of a declared log are skipped in silence, each after five scans.

**What it takes.** A binary file of 300 kB is overwritten in place while a backlog is packed.

**What it breaks.** Q159, Q151, P98.

**Cause, from reading that commit.** `tracker/queue.rs:67` applies `MAX_STATES` to declared logs. lim2 covers only undeclared files over 16 MiB.

**A fix to try.** Spool each state of a declared log, or raise an alert.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
