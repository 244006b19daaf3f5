# Lives of a gateway: every read by name against a model

`testing/histories` plays seeded histories. A logger appends, rotates, truncates and renames, while its gateway is killed,
wiped, restored, cloned, filled and rotted, under any clock. The watcher, the outbox, the eras and the catalog are the
product's own. Encryption, the network and the archives are modelled.

**The rules.** No read mixes two histories. A read gives the last write, or warns. One disk alone raises no warning.
Nothing confirmed is lost. The tests play 500 seeds; `blindmesh-histories --replay SEED` tells one's story.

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

**Of 100,000 histories, 20 still fail.** The rest made 4.4 million reads and 117,000 gatherings. Each failure is an **unseen
fork**. Two copies of one disk sign in one era, and the one that got further has published nothing at the other's position: it
sent its newest first and died, or that object rotted. The other's later write fills the hole, passes for an early one, and
loses with no warning. It is still listed among the versions. The seeds are 16434, 25299, 27376, 37578, 38738, 42777, 43691,
58813, 59750, 62096, 69790, 74150, 75824, 79337, 85313, 87713, 87984, 96868, 98889 and 99381.

A warning at every hole would fire whenever a backlog is sent newest first. Two cures are untried. A disk could begin a new era
whenever it signs past a hole; but a read costs a step for each era. Or a batch could name the capsules of what it skips.

**A second reader of the oracle found another.** With several disks, it let any read pass that began with the last write. So a
file that was emptied last could read as its older bytes, in silence: 6 of the first 2,000 seeds. That is now a conflict.

**What the oracle then still allowed** is below. It now allows none of these: see [lives](lives.md) and [the watched folder](watched-folder.md).

- After rot, or with several disks, a read may go on from the last write, since the format calls a prefix no conflict. That is
  right for a wiped gateway whose files have grown. It is **wrong** where another disk later cut the file back to its header:
  no byte is lost, but the older version is read with no warning (seeds 433 and 1150, of the first 2,000).
- A file that `--watch-delete` deleted may keep a gap, if a part of it was saved before rot and never published.
- Rot excuses all that was then in the outbox, and not only the object that it hit.
- After rot or a full card, one disk alone may warn of a conflict. The bytes are right, and the warning is false.
- A `put` to a watched name, or another disk's version, may stay the latest if the logger then writes the same bytes as before
  (seeds 1016 and 2974).
