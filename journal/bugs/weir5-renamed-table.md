# weir5: a renamed table listed its database twice

**Who found it.** A model that attacked the fix.

**How it showed.** `alter table rename` left the last snapshot aside.

**Cause.** Tables were matched only by their names.

**Fix.** One with a new name is matched by its first row, and counts if it has all the others.

**Test.** Its script in `testing/known/settled`, which failed before.
