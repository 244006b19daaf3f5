# user48: librarian makes a period lose its rows

**Who found it.** The model tester `user`, on the unchanged programs of `2e17df333`.

**How it showed.** With a librarian, a period silently gives 0 of 72 rows. The table has `millis,year,month,day,hour`.

**What it breaks.** P171, P173.

**Cause.** `crates/rows/src/reach.rs:64` trusts a date guessed without the header.

**Fix.** The librarian gives no span to rows with no header that could have a date in parts. The parser's version was raised, so older indexes are not believed, and are made again.

**Cost.** Such logs are fetched whole for a period. Each librarian indexes once more.

**Tests.** `testing/known/settled/user48_librarian_makes_a_period_lose_its_rows.py`.
