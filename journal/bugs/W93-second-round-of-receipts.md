# W93: the second round of receipts could count a stale one too

**How it showed.** A tester who attacked the fix of [W83](W83-stale-receipt-in-one-session.md) found it, on four real archives. Two signers in turn were wiped, and became whole from archives that lacked the write, all in one session of a paused gateway.
A fourth then signed, and `put --wait` succeeded. With two archives dark, a read gave the older version, and said that nothing replicated was missing.

**Cause.** Only the first round was checked for a signer that had hung up, or for a slow third receipt. The second rested on three having had the batch, though one of them no longer did.

**Fix.** Every round is checked so, unless all its partners had signed before on the same connections, and so have held the batch all the while (`holder/relay.rs`).
An archive that signs on one connection after another is asked last, and its receipts count only when it is asked. Otherwise a hostile one could keep the rounds going.

**Test.** `so_is_one_of_the_second_round_if_another_signer_has_joined` failed without the fix. The script with real archives now passes. No test plays the hostile archive.

**Cost.** One more round trip between archives, whenever a new signer joins a later round that is slow.

**Attacked.** A tester read the change, and reran the script with two wipes, which passes. With four slow archives, and 25 kills and pauses among them, all 8 of `put --wait` ended, within 20 s each, and read back with two archives dark.
No hostile archive was played.
