# T21: a stolen admin could use up every machine's open files

**How it showed.** By reading, and then in a test: with a thousand made-up archives in the roster, an archive dialled all of them at once.

**Cause.** `peers/dial.rs` dialled every address that was due, and no address ever leaves the roster.

**Fix.** The first 64 addresses are dialled as ever. Of the rest, 64 members and 64 others are dialled at a time, and those that have waited longest go first.

Those that answer keep their places, so an archive or a laptop has no more than 64 connections to members beyond the first 64 addresses (`peers/crowd.rs`). One more pushes out the quietest of those whose admitter has the most.
Gateways and laptops give way by the same rule when an archive has no place left to accept a connection. Before, a thief's idle gateways could take every place, and no admin could bring the removal. No rule of the roster has changed.

**Test.** `a_thousand_archives_that_never_answer_take_few_files_and_each_has_its_turn`. Without the fix, a thousand dials were under way.
`archives_that_answer_keep_their_places_among_the_dials`, `a_thiefs_archives_take_few_connections_and_push_out_no_honest_one` and `a_thiefs_idle_gateways_cannot_take_every_place_for_a_connection` each failed with its rule taken out.

**Cost.** An archive that came after the first 64 addresses waits its turn among a thief's, until those are removed. In a mesh of more than 128 archives, not every pair is connected at once.

**Deleted seals.** They stayed in a card's free blocks, and an image of the card showed them. A log's capsules are now overwritten once its name has durably gone, also when held rows are gathered. In the other order, a crash would
bring back a log that looks rotten. `a_log_that_is_deleted_or_replaced_leaves_no_seal_in_its_blocks` found both copies before. It costs a second reading of the log, and two fsyncs for each that is deleted, or one for each gathering.

A power cut between the two steps still left them. So the log is now named `spent-NAME` until it is overwritten, and a start finishes with any such.
`a_crash_at_any_step_of_deleting_or_replacing_a_log_leaves_no_seal_and_loses_nothing` found seals without that. It costs one more fsync for each gathering. The overwriting also no longer spins on a disk that fails every read.
A card's own controller may keep any old block, which no program can reach.

**Envelopes.** Every envelope is kept in memory, and a thief can sign one for each of its generations, analysts and authors. A bound has to be the same on every node, or the digests would stay apart.
One for each author fails, since a thief can appoint a thousand. Keeping the first so many in some order lets a thief erase what was granted before the theft. So a node now keeps two sets, of 32 MiB each (`keys/room.rs`).
What spreads, and counts in the digest, is the first in an order that follows from the roster: the current generation's, each minter's for the phrase, the members', and the rest. The other set is what reached this node first, which no thief can precede.
A laptop also keeps its own first envelope of each generation. All else is erased. Analysts grant only while there is room, and leave half of it free when they grant the generations of minters who are out.
No more than 1 MiB of envelopes is sent ahead of a group of records, which is all that the peer would hold.

`a_thiefs_envelopes_take_bounded_room_and_neither_erase_earlier_ones_nor_keep_archives_apart` found 102 MB stored before.
The store also keeps a copy of each, so that none holds on to the frame that it came in. The bound on an analyst's grants has no test of its own.
It costs nothing below about 24,000 envelopes for the analysts of the day, which is 2,600 removals with eight of them, or 370 with 64. Beyond that, an analyst that lacks an old generation may need a ticket or the phrase for it.
While a thief is a member, its flood can keep honest envelopes from spreading. Erased envelopes still take room in the key logs.

**Memory.** That bounds what is stored, but on real processes it was not enough: in a flood of 100,000 envelopes, an archive of a debug build had 325 MiB after 56,000. Each message made several lists of all envelopes, each list had its own copy of
every note's fields and heads, and the check for duplicates made a set for every slot. A clone of a note now shares all of it, heads stay encoded, and only the slots of those that have come are looked up.
The same flood now ends at 159 MiB. `a_flood_of_envelopes_takes_an_archive_little_more_memory_than_their_bytes` saw 217 MiB for 32 MiB of envelopes before, and 41 now.
The script that showed this would still fail its own limit, which was that 24,000 envelopes take under 16 MB. They take 54 MiB, since envelopes are still kept in memory. What is mended is the promise of 256 MiB.
A checker played that script with 80,000, which is more than both sets hold, and a release build peaked at 143 MiB.
It costs a decoding of a note's heads at each use. While both sets are full, a message of envelopes still holds the engine of a debug build for about a third of a second, since all are ranked again.

A thief's gateways can also keep honest uploads queuing, and fill a have-list, until they are removed.

**Attacked.** To see whether the overwriting of deleted seals can hit one that is needed, a gateway saved files and watched rows for a minute, with 63 kills, a link that came and went, and couriers both ways.
All 274 files read back, with no alert. Power cuts were not tried.

**Attacked again.** A thief can give each of his gateways an admitter of its own. The honest admin's machines are then the most, and the laptop that brings the removal could be the one to give way. A laptop now does so only if no gateway is connected
(`a_laptop_keeps_its_place_however_many_admitters_a_thief_has`, which failed before). In that way he can still push out honest gateways, and archives beyond the first 64 addresses, until he is removed.

To see whether giving way harms an honest storm, 240 gateways with a file each came up at once, on a link with a round trip of 0.3 s, at three archives that had 64 places each. All were replicated within 15 s, and none dialled again in the ten seconds after that.

**Attacked again.** By reading only: no crash between the steps of `spent-NAME` was found to lose or blank a live log. But the new name hid deletions from the simulator's check, and three planted tests failed. It now counts that rename as one.

**Attacked.** A tester filled both sets on three real archives, with 1,024 envelopes of 33 kB whose ids were low. That first showed [T26](T26-notes-that-overflow-a-frame.md). With that mended, `sync` ended before and after the thief's removal, and earlier data was read.
But the flood outlasts its author. The honest admin minted another generation and was lost, and a spare admin removed it before it had synced. The lost one's envelopes then ranked with the flood, and the spare could not read what had been saved since.
Among the envelopes of those who are out, the latest generation's now go first (`an_old_flood_erases_no_later_envelope_when_that_ones_author_is_removed`, which failed before), and the spare reads it.
By reading, a thief that is still a member can have the envelopes erased of a generation that is minted after its flood, the phrase's among them. If no laptop is left with that key, the data takes the phrase, which opens each capsule with no envelope.
That loses no data, and gains the thief nothing over minting a generation for nobody: see [T30](T30-generation-for-nobody.md).

**Attacked again.** The script that showed the memory was played on a release build: 24,000 envelopes, of 31 MB, took an archive 54 MiB. That is within its 256 MiB, but not within the 16 MB that the script asked for, since memory still grows with envelopes up to their bound.
