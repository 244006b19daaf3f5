# weir1: a file of one reading was taken to be merged into another gauge's log

**Who found it.** A model that attacked the fix.

**How it showed.** It left the listing in silence.

**Cause.** The fix of port3 let any dated row stand for a merge.

**Fix.** The row must be added between the last look that saw its file and the first that did not. Otherwise both stay, and warn.

**Test.** Its script in `testing/known/settled`, which failed before.
