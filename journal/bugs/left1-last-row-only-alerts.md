# left1: a last row with no ending is lost at a truncation

Status: replaced by [the spool](../the-spool.md)

**Who found it.** A model that compared the known issues with what each fix had left. It is the rest of [K7](K7-last-row-at-a-truncation.md).

**How it showed.** The logger kept the file open. The row was in no object, and the gateway raised `watch_unsaved`.

**Cause.** A line with no ending is saved only if it seems whole and the file is closed, since it could end in half a number.

**Not fixed.** It could be saved as a part that reads warn of, as a line that outlasts `watch-finished-after` is. But an open file that ends in `10.2` has the same bytes whether the reading is 10.2, or 10.25 with the rest in the logger's buffer. A buffered logger under `copytruncate` would then give a wrong number at many a rotation, which the loggers' model forbids even with a warning. So those bytes need a place that no read of rows includes, and no label names one.

**Test.** Its script in `testing/known/bugs`, which is expected to fail.
