# probe10: a courier could not end a loss, and an old file brought it back

**Who found it.** The model tester `probe`, on the unchanged programs of `2e17df333`.

**How it showed.** A gateway with no link kept `below_three` after the lost write was back. Once a link had ended that, importing the old file raised it again.

**Cause.** Only a loss was signed, so a courier could carry nothing else. And nothing dated a proof.

**Fix.** Archives sign for what is back too, and couriers carry that. A question has the count of the times that something has come back, and a proof for an earlier count is passed over.

**Cost.** About 250 bytes by our count, for the three signatures.

**Test.** Its settled script, with `--again`, and `only_signatures_end_a_loss_and_an_old_proof_does_not_bring_it_back` in `crates/sync/src/publisher/tests/proofs.rs`.
