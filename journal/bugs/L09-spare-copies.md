# L09: spare copies kept new readings off a card

**How it showed.** A gateway with no `--disk-budget` kept its copy of all that it had sent, until 16 MiB of its card were free. It
then refused saves after 16 MB offline.

**Cause.** Segments were dropped only for a budget.

**Fix.** A gateway's store has only what three archives signed for, so it counts as spare (`store/room.rs`). At each start and
commit it drops its oldest segments until 64 MiB of the card are free, which is also for a logger that writes there. Before a save
or a piece of a large object is written, `node/room.rs` drops more until that fits, whether or not the node is running. No other
role drops anything, so pins are not touched, and nor does a gateway that was told to keep more than its own.

**Test.** `copies_of_what_is_replicated_make_way_for_new_readings` failed with "not saved: the disk is full", and
`copies_of_what_is_replicated_leave_room_for_the_logger` with ENOSPC.

**Cost.** One `statvfs` for each group of saves. A gateway's segments end at 16 MiB, so that little is dropped at once. On a card
with under 64 MiB free it keeps no copies, and so cannot mend an archive.

**Attacked.** A gateway on a card of 110 MB saved 84 objects of up to 9 MB, and was killed at random 14 times while it dropped copies. No save was refused, all were read back, and `verify` passed.

A laptop's copies of its own objects share segments with its catalog, and go only for a budget. That is no loss: a `put` that does not fit fails in front of its user, who still has the file.
