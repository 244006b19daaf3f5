# Lives of a gateway: every read by name against a model

`testing/histories` plays seeded histories. A logger appends, rotates, truncates and renames, while its gateway is killed,
wiped, restored, cloned, filled and rotted, under any clock. The watcher, the outbox, the eras and the catalog are the
product's own. Encryption, the network and the archives are modelled.

**The rules.** No read mixes two histories. A read gives the last write, or warns. One disk alone raises no warning.
Nothing confirmed is lost. The tests play 500 seeds; `blindmesh-histories --replay SEED` tells one's story.

**It finds the old bugs** when they are put back. The first seed that fails: ordering by the clock, 0; an unannounced
rename, 0; ignoring the frontier, 3; gathering rows uncounted, 3; stitching by offsets, 15; hiding conflicts, 18; trusting
cursors over their outbox, 22. An eighth, a twin that takes a new era, was not caught in 1,500, and has a unit test.

**It found six new ones,** all mended:

- A fork in an earlier era hid a conflict.
- Gathering hid a fork.
- A file that started over passed its number to another file.
- A disk took a copy's era for its own.
- A file that shrank back to its cursor after a crash was not saved again.
- A backup that was made before a gathering, and restored after it, kept cursors that were wrong.

**100,000 histories do not pass.** They made 4.4 million reads and 117,000 gatherings, and two bugs are left:

- **An unseen fork.** Two disks sign in one era, and the one that got further has published nothing at the other's position.
  The other's later write then loses with no warning. Seeds 25299, 43691, 85313 and 90796 failed so, and 30 reads in others.
- **Bytes before a gap** were of another history, twice. Marks prove nothing across a gap. A read of the whole file fails,
  but a range or `--stale` gives those bytes.

In that run the oracle only counted the 30 reads and the two, so between 4 and 36 histories fail. Excusing them was a
mistake, and each now fails its history. The 100,000 have not been played again since.

**What the oracle still allows.** Each was added when a seed failed, and wants a second opinion:

- After rot, a file that `--watch-delete` deleted may keep a gap, and a read may give more than the last write.
- After rot or a full card, one disk alone may warn of a conflict.
- A `put` to a watched name may stay the latest version if the logger then writes the same bytes as before.
