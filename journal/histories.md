# Histories of a gateway: every read by name against a model

Status: current

`testing/histories` plays seeded histories. A logger appends, rotates, truncates and renames, while its gateway is killed,
wiped, restored, cloned, filled and rotted, under any clock. The watcher, the outbox, the eras and the catalog are the
product's own. Encryption, the network and the archives are modelled.

**The rules.** No read mixes two histories. A read gives the last write, or warns. One disk alone raises no warning.
Nothing confirmed is lost. The tests play 500 seeds; `blindmesh-histories --replay SEED` tells one's story. A seed that this journal names needs `--without-vouching`, unless its page speaks of vouching.

**It finds the old bugs** when they are put back. The first seed that fails: ordering by the clock, 0; an unannounced
rename, 0; ignoring the frontier, 3; gathering rows uncounted, 3; stitching by offsets, 15; hiding conflicts, 18; trusting
cursors over their outbox, 22. An eighth, a twin that takes a new era, was not caught in 1,500, and has a unit test.

**It found six new ones** at first, all mended:

- A fork in an earlier era hid a conflict.
- Gathering hid a fork.
- A file that started over passed its number to another file.
- A disk took a copy's era for its own.
- A file that shrank back to its cursor after a crash was not saved again.
- A backup that was made before a gathering, and restored after it, kept cursors that were wrong.

**Two more had been excused** by the oracle, which was a mistake. Now every wrong answer fails its history.

- Bytes before a gap were a guess, and twice in 100,000 histories a wrong one. They are now a version of their own.
- Where two batches fork, only their overlap counted as forked. Now the rest of each does too.

**Of 100,000 histories, 20 then failed.** The rest made 4.4 million reads and 117,000 gatherings. Each failure was an **unseen
fork**. Two copies of one disk sign in one era, and the one that got further has published nothing at the other's position: it
sent its newest first and died, or that object rotted. The other's later write fills the hole, passes for an early one, and
loses with no warning. It is still listed among the versions. The seeds are 16434, 25299, 27376, 37578, 38738, 42777, 43691,
58813, 59750, 62096, 69790, 74150, 75824, 79337, 85313, 87713, 87984, 96868, 98889 and 99381.

That ended the search for ways to notice a fork: a read is now silent only with [proof of the order](lives.md). The tests play those seeds.

**A second reader of the oracle found another.** With several disks, it let any read pass that began with the last write. So a
file that was emptied last could read as its older bytes, in silence: 6 of the first 2,000 seeds. That is now a conflict.

**The oracle once allowed more,** and each allowance hid a fault or a false warning. All are gone:

- A read could go on from the last write, though another disk had cut the file back (seeds 433 and 1150).
- One disk alone could warn after rot or a full card.
- Rot excused all that was in the outbox, and any gap in a file that `--watch-delete` had deleted. Now it excuses only what it destroyed.
- Another version could stay the latest if the logger wrote the same bytes as before (seeds 1016 and 2974).

With several disks a read may still give another write than the last, if it warns. The oracle does not judge each such warning. It asks only
that a name which is written again in peace reads without one.

One archive's clock in eight says anything at all. `--without-clocks` plays a seed with none, so that more disks share an era.

**With lives,** seeds 0 to 99,999 all pass, with clocks and without, in 5.0 million reads each time.

## A name that never had those bytes

The test of every feature read a rotated file without its last row, in silence. These histories had passed it, since the oracle took
every saved object for a write. It now also requires that a name reads as something that a file of that name really held. That failed 21
of 2,000 seeds, for two reasons. Held rows were [gathered under their file's new name](gathering.md#a-file-that-is-renamed). And a file that is
not made of lines, if it grew and was renamed, was announced under its new name at its old length, one scan before its growth was saved.

The mend changed the seeds' stories, and one then lost a file (5067606). A backup had the cursors from after a gathering, and the held rows from before it.
That is checked for at a start, but rot had let those rows go, so they no longer counted as held. The check now covers any newest log that has no commit.

## A rename that no scan saw

Seeds 4016991, 5076945, 5082791 and 5094643 end with a file that was renamed back to a name under which this disk had already saved those very
bytes. Meanwhile a `put` or another disk had used the name. The oracle counted the rename as a write, and nothing had been saved for it.
We looked for evidence of it in all that a file system keeps. In each pair below, the next scan finds the same cursors and the same
answers from `stat`, for the file and for its folder:

| The rename | Its twin, in which the file must not become the latest | What `stat` shows of both |
|---|---|---|
| Away and back between two scans, and then the logger makes another file (5076945) | `chown` to the same owner, as a container does at each start, and then the logger makes another file | The same inode, size and `mtime`; a later `ctime`; a folder that changed later still |
| Away and back at any time since an image was taken; then the node's folder is put back, and the logger's files are copied (the other three) | The same restore, with no rename | A new inode and `ctime`; the same size and `mtime`; a new folder |

So whatever a scan does for one, it does for its twin. If it saves nothing, the name goes on reading as bytes that were saved *after* the file's
were last written. If it announces the file, then in the twin an old card's file replaces newer rows, and each boot of a FAT card, which invents
its inodes, costs a part for every file. Only the second gives older bytes for newer, so a scan saves nothing. Notifications would see the first
row while the node runs, and not the second, nor anything on a share.

The model therefore counts a rename as a write unless that disk's scans before and after it find the same write under that name (`note_scan`).
The read must still give a version that is later than the file's bytes. A rename that any scan saw is a write, and
`rename-unannounced` is still caught.
