# rows13: `delaycompress` doubled dry days

**Who found it.** A model that attacked the first fixes.

**How it showed.** Each dry day was listed as itself and as a `.gz`.

**Cause.** A day that was renamed onto an equal one took its cursor away, so the compressed file had no original.

**Fix.** Two logs that each grew by themselves are two days, and the earlier keeps its cursor.

**Test.** Its script in `testing/known/settled`, which failed before.
