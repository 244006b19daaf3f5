# rows1: an upgrade listed each version of a declared name

**Found by** a model that attacked the first fixes.

**How it showed.** A rolling window became one file for each trim, and S3 refused them.

**Cause.** An earlier release's labels do not say that a name was declared, so each was a guess, and a guess hides no file that grew.

**Fix.** If the name's latest object is declared, a label with no warrant that says *version* stands on that word.

**Test.** Its script in `testing/known/settled`.

**Cost.** The versions are listed until the upgraded gateway has saved the name once.
