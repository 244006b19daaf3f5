# rows16: an earlier laptop left out an upgraded gateway's pictures

**Found by** a model that attacked the first fixes.

**How it showed.** A camera wrote each picture under two names, and deleted one. A laptop of `3246982c` listed only the last, in silence.

**Cause.** The gateway noted the twin by a marker with the picture's own key. An earlier reader skips the warrant, and so took that for a merge.

**Fix.** The note is now an empty file of its own, under the inverse key, so an earlier reader hides only that. Any other name would have moved the picture there.

**Test.** Its script in `testing/known/settled`.

**Cost.** None.
