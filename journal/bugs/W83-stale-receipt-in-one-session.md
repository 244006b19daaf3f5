# W83: within one session, a receipt counted after its signer had lost its disk

**How it showed.** A tester of the core suspected it from reading, and four real archives showed it. One signed for a write that only the first archive had. It was wiped, and became whole from the other two, while the gateway was paused.
A third then signed, and `put --wait` succeeded. With the first and the third dark, a read gave the older version, and said that nothing replicated was missing.

**Cause.** [W37](W37-receipt-outlives-its-disk.md) keeps a gateway from adding up receipts across sessions. The archive that gathers them still added them up for as long as a session lasted.

**Fix.** If a signer's connection has closed when the third receipt comes, or that has taken more than 2 s, the archive drops its partners' receipts and asks again. Three have had the batch by then, so whoever loses a disk later will find it.
It passes on no more until it has all three (`holder/relay.rs`). A gateway that uploads a batch again in one session forgets its receipts, as at a new session.

**What was left.** A signer could lose its disk, start, and become whole, with no sign on its old connection, all within those 2 s.
An archive of an earlier build still adds receipts up.

**Test.** `a_receipt_whose_signer_may_have_lost_its_disk_before_the_third_signed_is_asked_for_again` failed without the fix. The script with real archives now passes.
`a_batch_that_the_next_archive_cannot_pull_is_sent_to_it_and_replicated` counted the receipt from before the upload. It now checks that this one does not count until it is given again.

**Cost.** A batch whose third receipt takes more than 2 s needs one more round trip between archives, and each partner reads it back. Its gateway may be sent two receipts twice.

**Attacked.** A tester's run of the script passed. But with two signers wiped in turn, the second round counted a stale receipt: [W93](W93-second-round-of-receipts.md). And what was left was shown on real archives: [W94](W94-whole-within-two-seconds.md), which is fixed.
