# user58: codes are rewritten as numbers

**Who found it.** The model tester `user`, on the unchanged programs of `2e17df333`.

**How it showed.** The strings `"24E124"` and `"00E1"` become 2.4e125 and 0.

**What it breaks.** P170.

**Cause, from reading that commit.** `crates/rows/src/value.rs:38`.

**A fix to try.** Keep the spelling in text columns.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
