# probe6: passing read error erases the only proved program

**Who found it.** The model tester `probe`, on the unchanged programs of `2e17df333`.

**How it showed.** The only intact copy of the proved program is erased, and the gateway falls back to the installed one.

**What it takes.** Slot B has rotted, and slot A gives a passing `EIO` as a trial begins.

**What it breaks.** P151, Q31.

**Cause, from reading that commit.** `crates/upgrade/src/slots.rs:126`.

**A fix to try.** Touch no labelled slot after a read error.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
