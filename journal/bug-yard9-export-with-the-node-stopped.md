# yard9: `export` leaves new rows behind if the node has stopped

**Who found it.** A model that tested the operator's tools.

**How it showed.** `export` exited 0 with no word of the watched folder, where `sync` exits 3.

**Cause.** An export only gathers what has been saved. It asks for no look, and a temporary node has no watcher.

**Not fixed.** Its script in `testing/known/bugs` is expected to fail.
