# card51: declared file of one reading loses every other

**Who found it.** The model tester `card`, on the unchanged programs of `2e17df333`.

**How it showed.** Every other reading is lost. With `--bare`, all are.

**What it takes.** A declared file of one unended reading is overwritten.

**What it breaks.** Q159, P170.

**Cause.** A table whose saved header still matched was the same file, so its next reading was taken for a correction of the last.

**Fix.** A table that never grew, and no longer has what [the store of remnants](../keeping-what-a-scan-saw.md) has of it, is another table. The old one is ended with its remnant.

**Cost.** Each reading of such a logger is a listed file, as its declaration asks.

**Test.** Its script in `testing/known/settled`, and `each_table_of_a_declared_log_is_saved_whole_at_any_pace_and_with_any_ending`.
