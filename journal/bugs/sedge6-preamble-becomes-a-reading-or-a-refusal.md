# sedge6: A preamble with a date becomes a reading, or makes every read fail

**Who found it.** A model tester found it.

**How it showed.** Its class is WRONG, and it breaks P170. The preamble `Site,Date,Operator,Interval` and `Weir,2026-05-09,Ann,600` gives a false row, which is the table's latest, and three false columns, with exit 0 and no warning. Other ordinary preambles make each read exit 3 if they happen to be as wide as the table: `Start,2026-05-04 08:00:00,600`, `Max,1.5,2026-05-04 13:00`, `Exported,2026-05-09,10:00,v2,7`, `Serial,1234567890,2`, and the comment `# offset,2026-01-01,0.25`. Only `--stale` gets past that, and it also hides real gaps. It showed in 3 plays of 3, and the control passed. The release 2e17df333 does not have it.

**Cause.** `Head::of` in `crates/rows/src/head.rs` takes one dated line for a table if `is_under` finds names above it. Its `is_doubtful` asks only for the same width, and not for the date to be in the rows' column.

**Fix.** One dated line under names of its own is a table only if it shares a name with the main table and has no more words than its rows. Otherwise it is a preamble, with a warning. A line above the header is not doubted if it has more words than a row, or a label such as `Start`, and its date is elsewhere.

**Cost.** A true row that stands alone under an earlier header with wholly other names is left out with that warning, and exit 0. A lone row with no header, more words than the rows and its date elsewhere passes for a preamble.

**Tests.** `testing/known/settled/sedge6_preamble_becomes_a_reading_or_a_refusal.py` shows it, and `a_dated_preamble_is_no_reading_and_no_gap` in `crates/rows/tests/plain.rs`.
