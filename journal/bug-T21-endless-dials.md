# T21: a stolen admin could use up every machine's open files

**How it showed.** By reading, and then in a test: with a thousand made-up archives in the roster, an archive dialled all of them at once.

**Cause.** `peers/dial.rs` dialled every address that was due, and no address ever leaves the roster.

**Fix.** The first 64 addresses are dialled as ever. Of the rest, 64 members and 64 others are dialled at a time, and those that have waited longest go first.

**Test.** `a_thousand_archives_that_never_answer_take_few_files_and_each_has_its_turn`. Without the fix, a thousand dials were under way.

**Cost.** An archive that came after the first 64 addresses waits its turn among a thief's, until those are removed.

**Deleted seals.** They stayed in a card's free blocks, and an image of the card showed them. A log's capsules are now overwritten once its name has durably gone, also when held rows are gathered. In the other order, a crash would
bring back a log that looks rotten. `a_log_that_is_deleted_or_replaced_leaves_no_seal_in_its_blocks` found both copies before. It costs a second reading of the log, and two fsyncs for each that is deleted, or one for each gathering.

**Still open.** Made-up archives that do answer each keep a connection until they are removed. Nothing bounds an admin's generations or machines but the roster's room.
A power cut between deleting a log and overwriting it leaves its seals in the free blocks, and a card's own controller may keep any old block.

**Attacked.** To see whether the overwriting of deleted seals can hit one that is needed, a gateway saved files and watched rows for a minute, with 63 kills, a link that came and went, and couriers both ways.
All 274 files read back, with no alert. Power cuts were not tried.
