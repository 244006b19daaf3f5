# loss14: `--keep-later` did nothing after a plain retraction

**Found by** a model that attacked the first fixes.

**How it showed.** The command exited 0, and the later versions stayed hidden.

**Cause.** It spared only the deltas that were still shown.

**Fix.** It spares each that is not itself retracted.

**Test.** Its script in `testing/known/settled`.

**Cost.** None.
