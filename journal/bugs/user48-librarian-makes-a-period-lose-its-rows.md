# user48: librarian makes a period lose its rows

**Who found it.** The model tester `user`, on the unchanged programs of `2e17df333`.

**How it showed.** With a librarian, a period silently gives 0 of 72 rows. The table has `millis,year,month,day,hour`.

**What it breaks.** P171, P173.

**Cause, from reading that commit.** `crates/rows/src/reach.rs:64` trusts a date guessed without the header.

**A fix to try.** Give no span for a guessed number.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
