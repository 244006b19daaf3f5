# crest2: archives pass their memory in a storm

**Who found it.** The model tester `crest`, on the unchanged programs of `2e17df333`.

**How it showed.** Archives pass 256 MiB, and reach 461 and 641.

**What it takes.** The same.

**What it breaks.** P111, Q264.

**Cause, from reading that commit.** Not traced. It is heap. Fast archives pass the bound at 15 s, as connections are only beginning to drop.

**A fix to try.** The same bound on uploads. Then profile the heap.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
