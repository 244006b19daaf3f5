# tally9: a wait does not end while later writes go on

**Who found it.** The model tester `tally`, on the unchanged programs of `2e17df333`.

**How it showed.** `put --wait` does not end in a minute, with all nine archives up and no alert. A reader lists the write within 2 s. One wait took 196 s, and then exited 3.

**What it takes.** Archives are 0.2 to 0.6 s away. The gateway saves eight files a second, a sixth of them 70 kB. Its uploads keep up.

**What it breaks.** P3, P113.

**Cause, from reading that commit.** Not fully traced. The wait names all owed runs, later ones too (`publisher/announced.rs:113,175`). Beyond 16 runs, `publisher/owed.rs:271` joins runs of different holders. The wait would then need further copies, which lagged by hundreds of objects.

**A fix to try.** Name only what the wait is for, and never join runs of different holders.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
