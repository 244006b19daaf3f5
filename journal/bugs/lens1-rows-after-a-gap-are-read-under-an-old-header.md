# lens1: rows after a gap are read under an old header

**Who found it.** The model tester `lens`, on the unchanged programs of `2e17df333`.

**How it showed.** `--last` and `--since` give a temperature of 19.5 as the level, with exit 0 and no warning. The alarm prints it, and never corrects it. With `--wide` it loses those rows for good.

**What it takes.** A log's new header is in a backlog that newer rows overtake.

**What it breaks.** P170, Q6, Q19.

**Cause, from reading that commit.** `table/src/scan.rs:177` keeps the old header past a gap, and dates the trouble only up to the next row.

**A fix to try.** Doubt all rows from a gap to the next header. Have followers read them again when it fills.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
