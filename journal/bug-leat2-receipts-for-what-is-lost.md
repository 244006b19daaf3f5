# leat2: a courier carries receipts for what the archives have lost

**Who found it.** A model that tested the operator's tools, by restoring backups between a courier's trips.

**How it showed.** A laptop imported two files of a gateway with no link. All three archives were then put back from backups. The laptop's `get` said
that two objects were lost, but its next `export` carried their receipts. The gateway let them go, and `watch-delete` deleted the original.
Another laptop then read the older version in silence, and no archive or gateway had an alert. `3246982c` does the same.

**Cause.** `Export::write_proofs` writes every kept proof whose signers are members, whether or not they still have the batch.

**Not fixed.** The test is `testing/known/bugs/leat2_courier_carries_receipts_for_what_the_archives_have_lost.py`.
