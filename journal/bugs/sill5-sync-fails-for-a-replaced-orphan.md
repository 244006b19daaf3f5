# sill5: sync fails for a replaced orphan

Status: replaced by [its fix](../retract-what-is-named.md)

**Who found it.** A model that attacked the last fixes, on real processes.

**How it showed.** If a watched file is deleted after a restart and written anew, and an old version of it is retracted before the next `sync`, every `sync` exits with 3 though the name reads well.

**Cause.** docs/INTERFACE.md has `sync` fail only until the file is saved again. Since the fix of left28, `Memos::forget_files` leaves a stub with no name for any delta after a start, so no later version ends it.

**Not fixed.** The stub could keep the hash of its name until the next `sync`.

**Test.** Its script in `testing/known/bugs`.
