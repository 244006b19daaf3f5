# lens12: librarian hides a gap from rows

**Who found it.** The model tester `lens`, on the unchanged programs of `2e17df333`.

**How it showed.** A day inside a log's gap gives an empty table, with exit 0. `--from-batches` exits 3.

**What it takes.** A librarian has indexed both sides.

**What it breaks.** P173, P39, Q14.

**Cause.** `reader/src/library/times.rs:86` sees only gaps within one leaf. The journal notes this, and takes it to break no promise.

**Fix.** While a station's log lacks anything, a query of a period reads every leaf that has the prefix, and takes in each file that has a gap. The index is unchanged, so old ones serve.

**Cost.** Such a station's query fetches as many leaves as `ls` of its prefix does. The files' bytes outside the period are still passed over.

**Tests.** `testing/known/settled/lens12_librarian_hides_a_gap_from_rows.py`.
