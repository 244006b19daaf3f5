# W105: an emptied signer was whole without a write that its allowance had declined

**How it showed.** A tester of the core found it, on six real archives. A write had three copies, its gateway's allowance was lowered, and one signer came back empty. It declined the batch, and became whole. With the other two dark, a read gave the older version, and vouched for it.

**Cause.** It took three claims to get past an allowance. A signer that has lost its copy can find only two.

**Fix.** While an archive is not whole, two do (`Claims::other_signers`). What only one claims it still declines, but it tells readers that it lacks that, as in [W101](W101-read-errors-on-the-last-holder.md).

**Test.** `an_emptied_signer_takes_back_what_two_others_claim_whatever_the_allowance` held nothing without the fix. `but_it_tells_readers_that_it_lacks_that_batch` came with the new field.

**Cost.** With a stolen gateway, two hostile archives can get past an allowance on an archive that has just started, where it took three.

**Attacked.** A tester reran the first script, which passed, and then emptied two signers and restarted the archives: see [W128](W128-restart-forgets-what-was-declined.md).

**It came back with quorums.** An archive's refill now ends without waiting for dark ones. If the second holder was dark until then, it wanted three claims again, and a replicated write stayed at two copies.
The test then failed about three runs of eight under load. We first blamed the test, for not waiting until the holders were heard, and were wrong. Two claims now also do whenever they are in the first lists that those archives give after our start (`is_any_history`).
That adds nothing to the cost above but time: the two hostile archives may stay silent for a while first.
