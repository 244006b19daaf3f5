# tide6: a split passed for a loss, and its cure confirmed the write

**How it showed.** A model that tested confirming had a laptop upload to three of seven archives, and sync with the other four. `sync` said that the write was lost, and after the `write-off` that it advised, it exited with 0.

**Cause.** An archive took what the dark ones last claimed for all that they have. Those claims were older than the receipts.

**Fix.** A visitor's word that it had receipts shows a loss only while every archive is live.

**Cost.** A write that has really vanished cannot be written off until the dark archives are back or removed.

**Test.** Its script.
