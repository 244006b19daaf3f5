# H76: with two archives dark, one restart of a third stops S3 until they are back

**How it showed.** A tester who checked the promises found it, on real processes. Two of seven archives were dead, and a third was killed and started on its own disk. S3 gave 503 for every key, and `get` said that three were dark. P34 says that two dark archives cost no answer.

**Cause.** The fix of [W02](W02-archives-vouch-without-proof.md). An archive that starts is whole only once it has heard all but one of the others.

**No fix is possible.** In one history the archive has its own disk. In another it has an image from before a write that it shared with just the two dark ones. Every machine in reach has the same state in both, and P32 forbids an answer in the second.
A note in the host's memory cannot tell them apart, even after a clean stop with no reboot, since the folder may have run on another host meanwhile. There was such a note, and it gave a wrong answer ([W106](W106-parting-note-on-the-old-host.md)).

A clock that is put forward, or a pause of over a minute, counts as a restart ([W130](W130-snapshot-of-a-running-archive.md)).

**Test.** Its script in `testing/known`.

**Ended** by [announcements](../announcements.md). "No fix is possible" was true only while the news of a write reached three archives. It now reaches a quorum, so a restarted archive learns of it from the live ones. In a list of five or fewer the quorum is three, and the limit stays.
