# port3: files of one row stayed listed after a merge

**Who found it.** A model that tested the watched folder with loggers' own habits.

**How it showed.** After `cat spool/* >> year.csv`, each reading was there twice.

**Cause.** Only files with rows of several times were looked for.

**Fix.** One dated row is enough.

**Test.** Its script in `testing/known/settled`, which failed before.
