# probe12: one stale answer erased a proved loss

**Who found it.** The model tester `probe`, on the unchanged programs of `2e17df333`.

**How it showed.** An archive that still believed the old lists of three wiped, dark holders said that nothing was missing. The gateway's alert ended for good.

**Cause.** A loss took three signatures, and one unsigned answer ended it. Dark archives' lists counted as copies.

**Fix.** Only three signatures end it, and each rests on fresh lists of archives in reach ([proving confirmed and lost](../proving-confirmed-and-lost.md)). What comes back is confirmed afresh.

**Cost.** The end of a loss takes a certain read. A gateway of this release does not hear it from archives of the last.

**Test.** Its settled script, in which the write is now unfound and not lost, since one archive is cut off. Also `only_signatures_end_a_loss_and_an_old_proof_does_not_bring_it_back` in `crates/sync/src/publisher/tests/proofs.rs`.
