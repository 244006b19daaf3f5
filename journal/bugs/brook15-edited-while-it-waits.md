# brook15: a log that is edited while it waits is listed twice

Status: replaced by [the spool](../the-spool.md)

**Who found it.** A model that tested the clients.

**How it showed.** `sed -i` changed the header of a 13 MB log, four seconds after it came. 30,020 rows were in two files, with no warning. Once it had been saved, the same edit gave the warning. A log with saved rows that gains 13 MB does the same.

**Cause.** (Corrected: it is not for lack of landmarks.) Likely, but not traced: `save_remnant` in `watch/matching/remnants.rs` moves the old file to its lasting name, so that no reader compares it with the new one.

**Not fixed.** The pair should be marked as twins unless the verdict was `Log`.

**Test.** Its script in `testing/known/bugs`.
