# bank10: a fourth table of readings is emptied in silence

**Who found it.** A model that attacked the watcher's fixes. It is the rest of quay2.

**How it showed.** A database had four tables that grew, and the smallest was emptied. Of its 1,200 readings, 300 were listed, with no warning.

**Cause.** A cursor knows only the three largest tables. The others share one hash, which in `fate_of` only rules out `Kept`.

**Not fixed.** The cursor could keep how many rows the others have together, and the name could warn when that falls.

**Test.** Its script in `testing/known/bugs`, which is expected to fail.
