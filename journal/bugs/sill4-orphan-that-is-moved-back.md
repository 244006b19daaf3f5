# sill4: orphan that is moved back

Status: replaced by [its fix](../retract-what-is-named.md)

**Who found it.** A model that attacked the last fixes, on real processes.

**How it showed.** A watched file that is moved out of its folder and back is never saved again if what its delta rests on is retracted. It cannot be read, `put` refuses its name, and `sync` exits 0 if it was back first.

**Cause.** It breaks P6. `Memos::forget_files` drops its memo or leaves a stub with no name, while the file gets its old cursor back, which has all of it for saved.

**Not fixed.** A cursor that comes back after its memo was dropped could be saved again, if its last part was a delta.

**Test.** Its script in `testing/known/bugs`.
