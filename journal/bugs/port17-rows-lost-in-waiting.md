# port17: a table was lost in silence while it awaited its turn

**Who found it.** A model that tested the watched folder with loggers' own habits.

**How it showed.** A burst of 300 kB was begun again while a recording was packed.

**Cause.** A piece that was put off was dropped with no word.

**Fix.** The newest table of up to 1 MiB no longer waits. The loss of any other raises `watch_unsaved` for a day, or until a restart. Those rows are still lost. To keep them, each would have to be copied on the card before it is packed.

**Test.** Its script in `testing/known/settled`, which failed before.
