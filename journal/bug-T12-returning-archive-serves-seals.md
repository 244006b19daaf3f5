# T12: an archive that has missed a removal serves the removed laptop

**How it showed.** An archive was off while a laptop was removed and the old seals were erased. Until it had reached another archive, it
gave that laptop its seals.

**Cause.** It waits for a fresh roster before it serves gateways, but not before it serves laptops.

**Fix.** In part. A question for seals waits until the roster is fresh, or until every other archive has given its roster or been dialled
in vain, or 30 s have passed. So a thief no longer wins by being quicker than the other archives. A first attempt, which waited for a fresh
roster and nothing less, was undone: the four tests of `copies/signers.rs` failed, which read an object from each of its signers alone.

**Test.** `an_archive_that_has_missed_a_removal_gives_no_seal_before_the_others_have_answered` got the seal without the fix.

**Cost.** If most archives neither answer nor refuse a dial, one that has just started opens nothing for a reader for 30 s.

**Still open.** An archive that can reach no other still serves the laptop, which is what the script in `testing/known` shows. It has the
same evidence whether the others are dead or have removed that laptop. To refuse in one case is to refuse in the other, and then the last
of three could not be read until an admin had removed the dead. Nor would that stop a thief who cuts off an archive that is running.

**Attacked.** The archive came back behind a slow link while the others were paused for 8 s. The removed laptop, which reached only that
one, read nothing.
