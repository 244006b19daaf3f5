# lens4: follower prints the whole log again after a retraction

**Who found it.** The model tester `lens`, on the unchanged programs of `2e17df333`.

**How it showed.** The alarm prints the log's whole history again: 1,004 rows for 3.

**What it takes.** The newest part is retracted, or (`--theft`) becomes suspect.

**What it breaks.** P170, Q19.

**Cause, from reading that commit.** `table/src/input.rs:120` knows no file that is shorter.

**A fix to try.** Match shorter versions too, and keep the longest that was had.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
