# lens9: outage has a follower repeat all rows beside a librarian

**Who found it.** The model tester `lens`, on the unchanged programs of `2e17df333`.

**How it showed.** The alarm prints all 1,500 old rows as news. A followed Parquet folder loses all its months meanwhile.

**What it takes.** With a librarian, the link drops in mid-pass; with `--stale`, at any time.

**What it breaks.** P170, P173, B14.

**Cause, from reading that commit.** `cli/src/commands/rows/serve.rs:84` takes a station that it could not list for empty; `table/src/session.rs:229`, `dataset.rs:225`.

**A fix to try.** Leave such a station as it was.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
