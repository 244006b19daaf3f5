# loss10: `watch-delete` deleted the last copy of a file known to be lost

**How it showed.** A model that attacked the first fixes spoilt every stored copy of a confirmed file that its logger still had open. The archives told the gateway, which deleted the file all the same.

**Cause.** A cursor forgot its positions as soon as they were confirmed, so the proof was of that moment and not of the deletion. What the archives had called gone was also only in memory.

**Fix.** Where files are deleted, a cursor keeps its positions to the end, and `Confirmed` is asked just before the file goes (`watch/tracker/proof.rs`). A finished file with a loss among its positions is saved again.
The ledger keeps what the last welcome called gone, and nothing counts as confirmed while the archives are fetching it back from the gateway.

**Wrong guess.** We first saved the file again as after rot in the outbox, with the same marks. Readers still had the label of the spoilt part, and chose that. It now gets new marks.

**Cost.** A finished file is sent again once if another file's lost object lies between two of its parts. A cursor has one more flag.

**Test.** Its script, which failed before the fix.
