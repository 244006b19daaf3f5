# leat2: a courier carries receipts for what the archives have lost

**Who found it.** A model that tested the operator's tools, by restoring backups between a courier's trips.

**How it showed.** A laptop imported two files of a gateway with no link. All three archives were then put back from backups. The laptop's `get` said
that two objects were lost, but its next `export` carried their receipts. The gateway let them go, and `watch-delete` deleted the original.
Another laptop then read the older version in silence, and no archive or gateway had an alert. `3246982c` does the same.

**Cause.** `Export::write_proofs` writes every kept proof whose signers are members, whether or not they still have the batch.

**Fix.** A `sync`, and an `export` on a node that hears the archives, drop each proof whose batch no archive claims, after asking for their lists afresh.
A laptop that has just started knows no claims of dark archives, so it also drops a proof whose three holders are dark. That costs one more trip, and no radio.

**What stays.** A file that was written before the loss still has the receipts, as a link would have had them.

**Test.** `testing/known/settled/leat2_courier_carries_receipts_for_what_the_archives_have_lost.py`.
