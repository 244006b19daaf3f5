# T12: an archive that has missed a removal serves the removed laptop

**Who found it.** Its first finder is not recorded, in the reports or in the history. A model that listed the recorded limits of `3246982c` found a part still open.

**How it showed.** An archive was off while a laptop was removed and the old seals were erased. Until it had reached another archive, it
gave that laptop its seals.

**Cause.** It waits for a fresh roster before it serves gateways, but not before it serves laptops.

**Fix.** In part. A question for seals waits until the roster is fresh, or until every other archive has given its roster or been dialled
in vain, or 30 s have passed. So a thief no longer wins by being quicker than the other archives. A first attempt, which waited for a fresh
roster and nothing less, was undone: the four tests of `copies/signers.rs` failed, which read an object from each of its signers alone.

**Test.** `an_archive_that_has_missed_a_removal_gives_no_seal_before_the_others_have_answered` got the seal without the fix.

**Cost.** If most archives neither answer nor refuse a dial, one that has just started opens nothing for a reader for 30 s.

**The rest of the fix.** An archive whose roster is not fresh, and that has not heard three or more others since its start, answers a question for seals or rewraps with *behind*. It counts afresh as the roster
changes, so the last archive of a mesh can be read again once an admin has removed all but two of the dead. `recover read` asks no running archive.
`an_archive_that_has_heard_none_of_three_others_gives_no_seal_until_the_dead_are_removed` got the seal without that.
The cost is availability: an archive that has restarted, and hears none of three or more others, or only one of four or more, opens nothing for a reader, even with `--stale`.

**No fix is possible.** Of what is left, that is: an archive that has heard all but two others, and still has no fresh roster. That takes a mesh of three archives, or of four where two have missed the removal.
In one history those two are dead, and P34 says that the read must be answered. In the other they have removed the laptop, and B15 says that it must not. The archive has the same disk, and has had the same messages, in both.
The script in `testing/known` shows the second.

**Attacked.** The archive came back behind a slow link while the others were paused for 8 s. The removed laptop, which reached only that
one, read nothing.

**Attacked again.** A mesh of four was rebuilt from one archive that had restarted, and all was read again. Until then a read said that no archive "has an undamaged copy", which could make an operator give up on a sound disk. It now says that none gives one out with its key.
The proof for a mesh of three stands: any message that would tell the two histories apart has to come from one of the two that cannot be reached.

**Later.** Fixed with the lists: such an archive now gives out no key. The price is that it gives none if the other two are dead, either, except to an admin, who could force those out anyway. See [lists.md](../lists.md). The closed case is an ordinary test, in `testing/known/settled/`. The admin's case is still open, and `T12` in `testing/known/bugs` shows it: to refuse admins too made a read after the loss of two archives fail.
