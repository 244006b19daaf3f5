# port10: a deleted table was taken to have moved to a later equal

**Who found it.** A model that tested the watched folder with loggers' own habits.

**How it showed.** North's dry day was listed only as south's.

**Cause.** Dated rows were taken never to recur, though two gauges' do.

**Fix.** A file that never grew, and that looks have seen gone, moves only to one with its inode or its time. Otherwise both are listed, with a warning.

**Test.** Its script in `testing/known/settled`, which failed before.
