# lazy1: a pin succeeded without a delta's base

**Found by** a model that tested lazy laptops.

**How it showed.** The link dropped while `pin` fetched a base. After another pin, `pin`, `sync` and `verify` all exited 0, and the file could not be read with no link.

**Cause.** Each change of the pins starts the walk over. The new walk took a base's row from the old one as proof that its bytes had been fetched.

**Fix.** That shortcut is gone. Each walk sees to each base itself.

**Test.** Its script in `testing/known/settled`.

**Cost.** A base's batch is gone through twice, but no byte is fetched twice. A laptop that is in this state already mends it at the next change of its pins.
