# sill6: bad sector under the shelfs records

Status: replaced by [the spool](../the-spool.md)

**Who found it.** A model that attacked the last fixes, on real processes.

**How it showed.** In a folder of over 16,384 files, one bad sector on a card that is slow to fail can hold up a look so long that a short-lived file is lost in silence.

**Cause.** It breaks P64. The fix of pool5 covers the index. If the sector is under the records, `Shelf::among` falls back on `Shelf::at`, which tries it again for each of some 57 records.

**Not fixed.** After a failed read, `among` could take those records straight from the slots of the cursors.

**Test.** Its script in `testing/known/bugs`.
