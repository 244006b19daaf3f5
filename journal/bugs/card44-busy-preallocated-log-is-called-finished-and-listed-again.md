# card44: busy preallocated log is called finished and listed again

**Who found it.** The model tester `card`, on the unchanged programs of `2e17df333`.

**How it showed.** One log is listed again every `watch-finished-after`, for good, with warnings.

**What it takes.** A busy logger fills a preallocated log, and closes it between rows.

**What it breaks.** P58, Q153.

**Cause, from reading that commit.** `tracker/cutting.rs:221,485`: unchanged padding counts as stillness.

**A fix to try.** Begin the wait again whenever rows are saved.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
