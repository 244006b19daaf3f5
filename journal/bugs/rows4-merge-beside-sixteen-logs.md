# rows4: a merge beside sixteen live logs was missed

**Who found it.** A model that attacked the first fixes.

**How it showed.** The day stayed listed beside the year, in silence.

**Cause.** Only the sixteen files that changed last were searched.

**Fix.** Every log is searched too, in what was lately added to it.

**Test.** Its script in `testing/known/settled`, which failed before.
