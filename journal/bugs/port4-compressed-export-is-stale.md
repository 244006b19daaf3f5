# port4: a compressed file read as the one before

**Who found it.** A model that tested the watched folder with loggers' own habits.

**How it showed.** `export.csv.gz` gave yesterday's rows, if a look had seen today's `export.csv`.

**Cause.** It was left unsaved as a copy, though its name had a saved file.

**Fix.** Such a file is saved, and names its log.

**Test.** Its script in `testing/known/settled`, which failed before.
