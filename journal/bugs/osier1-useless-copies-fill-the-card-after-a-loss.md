# osier1: After a loss, copies that can mend nothing fill the gateway's card

**Who found it.** The model tester `osier`.

**How it showed.** Its class is BOUND, and it ends in readings that are not saved. It breaks P2 and P64. Every archive is put back from a backup that lacks the gateway's latest key. The gateway sends its copies again, but they stay sealed, so the writes are still lost. A watched file of 110 MB on a card of 200 MiB is then never saved again ("the disk is full"), though `sync` says that such files go again by themselves. With `--readings`, a card that has nothing unsent on it refuses the 23rd reading of 4 MB. It showed in 3 plays of 3, and in 2 of 2 with readings, and both controls passed. The release 2e17df333 does not have it: it saves the file again, and took 78 readings where the new program took 35. The known limits say that such a copy stays until `write-off`, but not that new data is refused for it. The message about the full disk does not say that `write-off` would make room.

**Cause.** `Owed::tell_store` calls every lost or unfound position a last copy, and `Need::yields_to` in `crates/store/src/store/spared.rs` never lets one go, even for a save. That includes copies that the archives have already taken again, and that nobody can open.

**Fix.** An archive that is offered copies says which of those very batches it has stored with no keys. Once three members have said so of a write, the gateway's copy is no longer a last one: it has no keys either, so it could add nothing. It then goes as an unconfirmed copy does, only when the card runs short. The record keeps who said what, so that it holds after a start with no link. The loss is told as before.
The gateway already offered its copies to each archive that it met. If last copies take over an eighth of the room, it now moves on to two more by itself.
The first try failed with `--readings`: a gateway shuns an archive that asks for over 64 MiB of copies, so only the third ever had them all. The limit now grows by the size of those copies, unless the link has a budget.

Three ways lost. To let every last copy go for a save drops the only bytes of a write whose keys the archives still have. To go by one archive's word lets one liar do the same. To drop the copy of a file that the watcher is to save again does nothing for `put` files.

**Cost.** Copies that crowd a card and cannot be opened are sent three times, and `sync` waits for that. Beside archives of 2e17df333, or by courier, nobody says this, so the copies stay until `write-off`. So do copies of over an eighth of a link's monthly budget, since to send those three times could cost new readings their way out.

**What is left.** With over 64 MiB of copies in many batches, the first two archives are cut off part of the way, which uses up the question's three tries. They get the rest only at the next `sync` or interval. One more `sync` freed the card in the readings' case, but a link that fails before that leaves it full. The next thing to try is to count the moves to further archives apart from `failures` in `publisher/asking.rs`.

**Test.** The readings' case is now a script of its own in `testing/known/bugs`, and still fails. The fix is shown by the settled script, and `a_lost_writes_copy_is_the_last_until_three_members_have_stored_it_with_no_keys` in `crates/sync/src/publisher/tests/proofs.rs`.
