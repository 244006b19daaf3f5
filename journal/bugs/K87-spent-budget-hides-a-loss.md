# K87: a spent budget kept a loss from readers

**How it showed.** A model that tested the known limits rotted a file's latest version on a gateway whose budget was spent. The archives had the alert, and reads gave the older version in silence.

**Cause.** An account travels as a batch, and a spent budget stopped all batches.

**Fix.** Accounts go at the next visit regardless, and a `sync` waits for them (`Publisher::has_loss_to_tell`). We first dialled for them too, but beside full archives that would spend without end.

**Cost.** A spent budget is passed by one batch with no bodies for each account, and by the check of the roster that any page needs after a start.

**Test.** Its script.
