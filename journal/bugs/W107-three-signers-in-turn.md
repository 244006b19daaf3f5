# W107: once three had signed in turn, a receipt counted after its signer had lost its disk

**How it showed.** A tester of the core found it, on four real archives in shifting partitions. Two signers were wiped in turn, between a gateway's sessions, and became whole from each other. `sync` exited 0 with two copies.

**Cause.** [W37](W37-receipt-outlives-its-disk.md) let receipts outlast their session once three archives had had the batch. That rests on their having it at once.

**Fix.** A receipt that goes to a gateway with fewer than two others names its signer's *life*, a number that is drawn at each start and after rot. Two receipts with one life show that the signer held the batch all the while.
A receipt from an earlier session stands only if every other signer had the batch before it, in its present life (`publisher/flight.rs`). Counting rounds alone was considered, but two archives that lose their disks again and again defeat any count.

**Test.** `nor_does_it_once_three_have_signed_if_another_signer_has_joined_since` saw the object replicated without the fix. `nor_if_another_signer_has_had_a_new_life_since` came with the new field.

**Cost.** Only where archives cannot reach each other: more visits, if a signer restarts or a fourth joins. A receipt gains a last field, which crosses the radio only then. An archive of an earlier build names no life, and is taken to have kept it.

**Attacked.** A tester reran the first script, which passed, and then cut three to ten archives off from each other, alone or in pairs. Each write was replicated in the end. With seven alone that took 157 s and 211 s, where the build before took 158 s. With ten in pairs it took 121 s against 96 s, and nine archives got the batch, where four had.
