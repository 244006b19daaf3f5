# card42: file of one unended row is never saved

**Who found it.** The model tester `card`, on the unchanged programs of `2e17df333`.

**How it showed.** Files of one unended row never arrive, though many scans saw them.

**What it takes.** They are deleted within the hour, among over 128 files, or after a minute on a card (`--card`).

**What it breaks.** Q154, Q151.

**Cause.** A row with no line before it was not kept, and nor was one of over 4 kB.

**Fix.** Both go to [the store of remnants](../keeping-what-a-scan-saw.md). A cursor is not forgotten while it has a remnant.

**Cost.** See card53 for the memory.

**Test.** Its script in `testing/known/settled`, and `a_last_row_is_saved_though_its_file_is_deleted_unopened_and_it_is_the_first_or_very_wide`.
