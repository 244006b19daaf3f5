# ford7: a laptop's `put --wait` passes over what all archives forgot

**Who found it.** A model that attacked the newest fixes.

**How it showed.** It exited with 0 while the laptop had the only copy of an earlier write, and reads gave the older version. A `sync` mends it, though what is sent again has no keys, as in K8.

**Cause.** What is about to be mended no longer counts as forgotten, and `put --wait` ends before the mending.

**Fix.** Once its own write is confirmed, a laptop's `put --wait` waits as `sync` does if a welcome has named something that it may yet send again (`Node::mend_losses`). Exiting with 3 would have left the last copy on the laptop.

**Cost.** That one command waits for the mending. Others pay nothing. K8 remains: in the script, a read now exits with 3, since the object that was sent again is sealed.

**Test.** Its script in `testing/known/settled`.

**Since then.** [The one question](../asking-what-is-lost.md) has replaced this fix. The script stays.
