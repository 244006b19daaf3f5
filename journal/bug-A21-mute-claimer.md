# A21: one hostile archive made every read wait a minute, one after another

**How it showed.** A tester of the core found it, on real processes. An archive named a run that did not exist, never answered when asked for it, and kept its connection busy. Two reads took 61 s and 124 s. Their bytes were right.

**Cause.** A read waited out the whole query for a run that it could do without, under the producer's lock, and remembered nothing for the next read.

**Fix.** An archive that alone claims something which cannot have been replicated has 10 s, twice what a silent one gets, and longer while its bytes are arriving. So an honest slow holder is still waited for ([W98](bug-W98-version-on-one-slow-archive.md)).
One that has kept a read waiting in vain gets only the usual time of an answer for the next 30 s. The read names it as dark. Nothing changes for a run that may have been replicated.

**Test.** On the real programs the tester's script took 61 s and 124 s without the fix, and 10 s and 10 s with it. There is no test in the suite yet: one with the lair of `attack/archives.rs` passed without the fix too, since the laptop gave up on that lair after 6 s.

**Cost.** If the only holder of a new version talks, but takes over 10 s to start on it, a read gives the version before, and warns. A laptop that is not running waits the 10 s in each read.
An archive that keeps sending 2 kB a second is waited for up to a frame's worth. That is no bug: an honest holder on a thin line looks the same until its frame ends.
