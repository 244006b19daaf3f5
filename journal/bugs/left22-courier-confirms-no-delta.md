# left22: a courier never confirms a delta whose base went earlier

**Who found it.** A model that compared the known issues with what each fix had left. It is the rest of [K1](K1-delta-on-a-lost-base.md).

**How it showed.** After a restart, `watch-delete` kept a later file that was on the archives, with no alert.

**Cause.** Only a link carries the question whether a base can be read.

**Fix.** A gateway's letter asks about the bases of the deltas that have their receipts. The laptop or archive that imports it asks an archive as the gateway would have, and its next letter has the signed answer (`sync/courier/bases.rs`).
The question is signed too, and says how far the outboxes were released, so an old answer confirms no later delta. A base that is lacking is asked about again in the next file.

Asking about the deltas in the same file would save a trip. But the answer would then have to be tied to their receipts, which come from other archives at other times.

**Cost.** Such a delta is confirmed one trip later than a whole file. There are two fields of the letter, one message, and the file `files/carried-bases`. A gateway that imports for another answers nothing.

**Test.** Its script.
