# port18: a log that was emptied between two large parts was refused for good

**Who found it.** A model that tested the watched folder with loggers' own habits.

**How it showed.** `get` said to read it again later, for ever.

**Cause.** Its last part said that more follows.

**Fix.** When it is begun again, it gets a last part with no bytes, and `watch_unsaved` tells of the rest. One that is deleted while the gateway is off still gets none.

**Test.** Its script in `testing/known/settled`, which failed before.
