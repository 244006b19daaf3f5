# helm1: upgrade adds a false row to each station

**Who found it.** The model tester `helm`, on the unchanged programs of `2e17df333`.

**How it showed.** `rows STATION/` gives a row that no logger wrote, and three columns ahead of the logger's, with exit 0. With `--since` it exits 3, for good.

**What it takes.** Any trial, even one that is stopped later.

**What it breaks.** P170, P171.

**Cause, from reading that commit.** The trial saves `blindmesh-release.txt` among the station's files (`node/src/upgrade/proof.rs:81`).

**A fix to try.** Leave it out of patterns and listings, as a librarian's objects are.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
