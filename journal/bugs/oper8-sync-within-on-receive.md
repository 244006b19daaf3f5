# oper8: a `sync` within `on-receive` blocked every sync

**Found by** a model that tested the operator's tools.

**How it showed.** A loader that reported back with `put` and `sync` hung, and so did every other `sync`.

**Cause.** A sync waits for the command, which waited for its own sync.

**Fix.** A `sync` that has `BLINDMESH_FILE` in its environment does not wait for orders. Others still do, so a modem's script does not cut the power under a loader.

**Cost.** None.

**Test.** `a_files_command_can_sync`.
