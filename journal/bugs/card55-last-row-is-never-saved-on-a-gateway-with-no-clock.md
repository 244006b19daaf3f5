# card55: last row is never saved on a gateway with no clock

**Who found it.** The model tester `card`, on the unchanged programs of `2e17df333`.

**How it showed.** A finished table's unended last row is never saved. Reads exit 0 without it.

**What it takes.** Short boots each begin at one time of day, which is put right a second later.

**What it breaks.** Q153, P29.

**Cause, from reading that commit.** `tracker/cutting.rs:73` reads the clock once.

**A fix to try.** Add up uptime in the cursor.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
