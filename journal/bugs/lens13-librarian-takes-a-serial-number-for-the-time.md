# lens13: librarian takes a serial number for the time

**Who found it.** The model tester `lens`, on the unchanged programs of `2e17df333`.

**How it showed.** `rows --since` gives none of 24 confirmed rows, with exit 0. `librarian check` passes.

**What it takes.** A librarian, and rows such as `1200450017,2026,11,3,…`, with a serial first.

**What it breaks.** P171, P173.

**Cause, from reading that commit.** `rows/src/clock.rs:71` and `reach.rs:66`: with no header, the serial is the time.

**A fix to try.** Give all time to such rows if they could have a date in parts.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
