# W48: a restored archive said `ready` before it had refilled

**How it showed.** Two of four archives were put back from images, and reached only each other. When their other links returned, they said `ready` for about a round trip, with none of 12 objects, and began to serve gateways.

**Cause.** A sound archive's `Hello` completed the quorum. The wait for stragglers had long run out, so what had to be fetched was settled at once, before that archive's list had come.

**Fix.** After a start, an archive or a laptop settles what it has to fetch only once as many archives as make a quorum have sent a list and a heartbeat.

**Test.** `the_archive_that_completes_the_quorum_is_fetched_from_before_a_start_is_over` found both archives and a laptop `ready` without the fix. The script that showed it found all well in three runs of three.

**Cost.** An archive that says `Hello` and no more does not help another machine to finish its start.

**Attacked.** A tester put two archives back from images in meshes of three, four and five, and started the others 25 s later. Neither was seen `ready` before it had all 12 objects, and both were within a second.
