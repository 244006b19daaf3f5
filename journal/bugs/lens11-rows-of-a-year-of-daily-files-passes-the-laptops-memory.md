# lens11: rows of a year of daily files passes the laptops memory

**Who found it.** The model tester `lens`, on the unchanged programs of `2e17df333`.

**How it showed.** `rows --last 1` takes 734 MiB for 110,000 small files. With 153,300, a year of the fleet's daily files, it took 969 MiB.

**What it takes.** Plain use.

**What it breaks.** P111, Q21.

**Cause, from reading that commit.** `table/src/session.rs:317` keeps each file's job and layout.

**A fix to try.** Share equal layouts, and go by station.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
