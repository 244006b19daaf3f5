# W147: a suspect version that could not be opened yet was left out in silence

**How it showed.** A tester of the core found it, with no fault. A gateway's last version was replicated under a new key, and the gateway was then removed by an admin that had not listed it. A laptop that had yet to get that key
gave the version before with no warning, and said "not found" of a new name. So did one that had only been shut, since its read outran its envelopes.

**Cause.** The check left out sealed batches that are suspect, since no name reads as those. But the warning of a later suspect version needs its name.

**Fix.** A read waits for their keys as for any others. If they stay sealed, every read and listing of that station warns, but for names that a successor has saved. A thief can make batches that never open,
so they stop no `get`, and `write-off` ends the warning for those that are there ([once it has been given](W175-write-off-ends-a-warning-that-never-came.md)). Once one opens, its names warn as usual.

**Test.** `a_suspect_version_that_cannot_be_opened_yet_is_warned_of` got no warning without the fix. The tester's script finds all well.

**Cost.** While such a batch stays sealed, each read of its station tries to open it, and may wait 5 s for a key, and S3 answers 409. After a theft that left some, each laptop needs a `write-off`. `data/files` gains `suspects-written-off`.

**Attacked.** The tester's script found all well. `ls` of everything, of the station and of versions, `pin`, and `get` with `--stale` and `--no-wait` all warned, and none waited. After `write-off` the read was silent, as that is meant to be, and it warned again once the key had come.
