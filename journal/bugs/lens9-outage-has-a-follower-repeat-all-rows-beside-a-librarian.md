# lens9: outage has a follower repeat all rows beside a librarian

**Who found it.** The model tester `lens`, on the unchanged programs of `2e17df333`.

**How it showed.** The alarm prints all 1,500 old rows as news. A followed Parquet folder loses all its months meanwhile.

**What it takes.** With a librarian, the link drops in mid-pass; with `--stale`, at any time.

**What it breaks.** P170, P173, B14.

**Cause.** `cli/src/commands/rows/serve.rs:84` takes a station that it could not list for empty; `table/src/session.rs:229`, `dataset.rs:225`.

**Fix.** A listing names the stations that it is unsure of. A folder leaves those as they are, and a follower never forgets what it has had. A station that could not be listed at the alarm's start gets its last rows when it can be, and not its history.

**Cost.** None.

**Tests.** `testing/known/settled/lens9_outage_has_a_follower_repeat_all_rows_beside_a_librarian.py`, and crates/table/tests/shortcuts, the seeded property test.
