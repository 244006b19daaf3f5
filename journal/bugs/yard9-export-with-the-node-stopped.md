# yard9: `export` left new rows behind if the node had stopped

**Who found it.** A model that tested the operator's tools.

**How it showed.** A courier's visit succeeded in silence, and carried 50 of the logger's 100 rows.

**Cause.** `export` only gathered what was saved. It asked the watcher for no look, and a temporary node has no watcher.

**Fix.** It asks for a look as `sync` does. If that cannot be had, it still writes the file, says why there may be more, and exits with 3. A temporary node cannot look itself, since `run` may have been given patterns to ignore as flags.

**Cost.** An export on a gateway that watches takes up to a few seconds longer.

**Test.** Its script, which now asks for that exit code.
