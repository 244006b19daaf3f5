# card50: declared table loses its last row each time

**Who found it.** The model tester `card`, on the unchanged programs of `2e17df333`.

**How it showed.** Every table after the first loses its last row. `get -r` and `rows` exit 0, with no warning or alert.

**What it takes.** Plain use: a declared table is written whole, with no final line ending, within `watch-finished-after`.

**What it breaks.** Q159, Q156, P170.

**Cause, from reading that commit.** `tracker/cutting.rs:245` keeps an unended row only if the file has just changed. `matching/mod.rs:216` put that scan off.

**A fix to try.** Keep the row whenever none is kept.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
