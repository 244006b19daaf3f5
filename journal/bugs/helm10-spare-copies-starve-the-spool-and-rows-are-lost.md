# helm10: spare copies starve the spool and rows are lost

**Who found it.** The model tester `helm`, on the unchanged programs of `2e17df333`.

**How it showed.** Rows that scans have seen are lost at a rotation: 111,458 of 250,000. `watch_unsaved` is raised, but `sync` exits 0. With `--disk-budget`, the same card saves all.

**What it takes.** Default settings, on a gateway that has sent a cardful of data. Over 32 MiB of rows arrive at once, and the log is then truncated.

**What it breaks.** P58, Q124. The limit on the spool speaks of free space, but here only spare copies fill the card.

**Cause, from reading that commit.** Spare copies leave 64 MiB free for good (`store/src/store/room.rs:147`). The spool goes by free room, and does not have them make way (`frontends/src/watch/tracker/queue.rs:173`).

**Fix.** The spool goes by [the one function for free room](../free-room.md), which counts spare copies, and has them make way for each block that it writes. So do a database's snapshots, and the rows that are kept between scans.

**Cost.** A `statvfs` for each 64 KiB that is spooled. A burst costs the gateway its oldest spare copies.

**Test.** Its script in `testing/known/settled`.
