# weir7: a log that was compressed a second time was listed twice

**Who found it.** A model that attacked the fix.

**How it showed.** After `gunzip` and `gzip`, or from `.gz` to `.xz`, its rows were there twice in silence.

**Cause.** The fix of port5 let a log have one copy for ever.

**Fix.** A log that comes back may have another. Any second copy is saved, and names the log, so reads warn.

**Test.** Its script in `testing/known/settled`, which failed before.
