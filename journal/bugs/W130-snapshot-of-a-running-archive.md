# W130: an archive that is put back with its memory vouches for its old disk

**How it showed.** A developer who went through the known limits showed it on real processes, with a frozen process for the snapshot. An archive signed for a write, and was put back to before that. The write's other two holders were dark.
A read gave the older version, and said that it had all that was replicated. That breaks B15 and P34.

**Cause.** An archive [proves that its disk lacks nothing](W02-archives-vouch-without-proof.md) at each start, and here there is none.

**Fix, in part.** Such a process often sees that time has passed without it. Either its clock is put forward against the time since boot, or its host moves both on. So before each call of its engine an archive looks at both (`node/clock.rs`).
After a jump forward of more than a second, or a standstill of more than a minute, it is no longer whole, and needs the same proof as after a start. Its earlier receipts are doubted, as after rot.

**Test.** `an_archive_that_finds_that_it_woke_in_the_past_vouches_only_once_it_has_heard_the_others` was told "not found", and that it had all that was replicated, without the fix. `clock.rs` tests the standstill.

**Cost.** Such a jump or pause costs what [a restart does](H76-one-restart-beside-two-dark.md): a round of heartbeats, or S3's answers while two other archives are dark. An archive reads its clocks four more times for each event.

**What is left.** It still vouches from its waking until its clock is put right, and for good if that is never done, or only by slewing. **No fix is possible** of that. The process has the same memory, disk and clocks as one whose two fellows have just died, and P34 says that this one must answer.
Its connections are dead in both, and fresh random bytes tell it nothing. A reader that hears either of the other holders gets the right answer.

**Meanwhile,** stop an archive before taking a snapshot, or restart it after putting one back. The script in `testing/known` shows what is left.

**Attacked.** A tester paused one and all of three real archives for 63 s, and stepped the clocks of three and of five, 40 times in each run, under writes. All of over 700 reads gave the latest version.
Beside a dead archive, steps on one archive at a time cost nothing. A step of 5 s on all at once made S3 give 503 until the dead one was back, as a restart of all does. Writes went on.

**Ended** by [announcements](../announcements.md). With six archives or more, a certain read leaves a margin for one that lies, and a snapshot that has not been noticed is such a one. In a list of five or fewer, with the other two holders dark, nothing can tell it from an honest archive. The read warns, and the threat model has that case.

**A second reader** tried to break the proof of what is left, and could not. A generation id from the hypervisor would tell, but programs cannot read it. To refuse instead would stop every small mesh's reads beside two dead archives. It is now a stated limit, and its script in `testing/known/bugs` has gone.

**How far it reaches today.** Among five or fewer, one that is restored with its memory can give an older version while the other holders are unreachable. The read warns of those.
