# sedge6: A preamble with a date becomes a reading, or makes every read fail

**Who found it.** A model tester found it.

**How it showed.** Its class is WRONG, and it breaks P170. The preamble `Site,Date,Operator,Interval` and `Weir,2026-05-09,Ann,600` gives a false row, which is the table's latest, and three false columns, with exit 0 and no warning. Other ordinary preambles make each read exit 3 if they happen to be as wide as the table: `Start,2026-05-04 08:00:00,600`, `Max,1.5,2026-05-04 13:00`, `Exported,2026-05-09,10:00,v2,7`, `Serial,1234567890,2`, and the comment `# offset,2026-01-01,0.25`. Only `--stale` gets past that, and it also hides real gaps. It showed in 3 plays of 3, and the control passed. The release 2e17df333 does not have it.

**Cause.** `Head::of` in `crates/rows/src/head.rs` takes one dated line for a table if `is_under` finds names above it. Its `is_doubtful` asks only for the same width, and not for the date to be in the rows' column.

**A fix to try.** Ask for two lines, or for a name that the main table shares, before a preamble is a table, and warn otherwise. Call a line doubtful only if `fits` holds, or if its cells are of the same kinds as a row's.
