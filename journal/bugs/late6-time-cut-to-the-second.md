# late6: a copy with a coarser time doubled a log

**Who found it.** A model that attacked the first fixes.

**How it showed.** Each day of undated rows was listed twice.

**Cause.** The copy seemed older than the log, and so passed for another day.

**Fix.** A file has another's time if that is just what tar, FAT, exFAT or NTFS would keep of it, and it changed no earlier.

**Test.** Its script in `testing/known/settled`, which failed before.
