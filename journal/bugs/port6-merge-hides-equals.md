# port6: one merge hid every equal file

**Who found it.** A model that tested the watched folder with loggers' own habits.

**How it showed.** South's dry day left the listing when north's was merged.

**Cause.** One stretch of the longer log stood for every file that fitted it.

**Fix.** It stands for one. If more files fit than there are stretches, all stay and warn.

**Test.** Its script in `testing/known/settled`, which failed before.
