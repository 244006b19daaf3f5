# card51: declared file of one reading loses every other

**Who found it.** The model tester `card`, on the unchanged programs of `2e17df333`.

**How it showed.** Every other reading is lost. With `--bare`, all are.

**What it takes.** A declared file of one unended reading is overwritten.

**What it breaks.** Q159, P170.

**Cause, from reading that commit.** `tracker/cutting.rs:381` takes the next reading for a correction. At `:421`, a bare line waits again at each scan.

**A fix to try.** In a declared log, an overwritten tail begins a new file.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
