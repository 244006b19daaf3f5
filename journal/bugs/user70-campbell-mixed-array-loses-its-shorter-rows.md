# user70: campbell mixed array loses its shorter rows

**Who found it.** The model tester `user`, on the unchanged programs of `2e17df333`.

**How it showed.** In Campbell's mixed arrays, every row shorter than the longest so far is refused.

**What it breaks.** ROWS.md.

**Cause.** An undated row had to be as wide as the widest so far.

**Fix.** With no header, a shorter row of numbers comes, with the warning for short rows. [The design](../rows-by-evidence.md) has the options.

**Cost.** A torn row of such a file comes too, with that warning.

**Tests.** `testing/known/settled/user70_campbell_mixed_array_loses_its_shorter_rows.py`, and `arrays_of_several_lengths_all_come` in `crates/rows/tests/accounting.rs`.
