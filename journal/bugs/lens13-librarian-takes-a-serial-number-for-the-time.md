# lens13: librarian takes a serial number for the time

**Who found it.** The model tester `lens`, on the unchanged programs of `2e17df333`.

**How it showed.** `rows --since` gives none of 24 confirmed rows, with exit 0. `librarian check` passes.

**What it takes.** A librarian, and rows such as `1200450017,2026,11,3,…`, with a serial first.

**What it breaks.** P171, P173.

**Cause.** `rows/src/clock.rs:71` and `reach.rs:66`: with no header, the serial is the time.

**Fix.** The librarian gives no span to rows with no header that could have a date in parts. The parser's version was raised, so older indexes are not believed, and are made again.

**Cost.** Such logs are fetched whole for a period. Each librarian indexes once more.

**Tests.** `testing/known/settled/lens13_librarian_takes_a_serial_number_for_the_time.py`.
