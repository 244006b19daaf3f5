# late5: a recording that was closed, copied and begun again was listed twice

**Who found it.** A model that attacked the first fixes.

**How it showed.** The recording stayed aside under its old name, beside its copy, with no warning.

**Cause.** The fix of loss7 followed no changed file whose name had another.

**Fix.** One that grew is followed to a name that had no file, so two cannot take turns. A recording is then one file. A log that lost a row stays beside its copy, and both warn, as after any correction.

**Test.** Its script in `testing/known/settled`, which failed before.
