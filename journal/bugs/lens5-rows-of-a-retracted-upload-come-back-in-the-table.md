# lens5: rows of a retracted upload come back in the table

**Who found it.** The model tester `lens`, on the unchanged programs of `2e17df333`.

**How it showed.** Retracted rows come back with no warning, though `get` warns. `--gaps` calls a retracted day `never_recorded`.

**What it takes.** The retracted file was saved with `put`.

**What it breaks.** Q13, Q17.

**Cause, from reading that commit.** `reader/src/list/as_written.rs:54` takes only parts.

**A fix to try.** Take whole objects too.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
