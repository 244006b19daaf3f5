# K62: repair waits for room, or for an archive that sleeps (partly fixed)

**Who found it.** It was a stated limit. A model reproduced it on real processes.

**How it showed.** An archive with less than 1 MB of its room left never mended a rotten file of 1 MB. And an object stayed at two copies while its third holder, which had declared `--sleeps`, was off.

**Cause.** The rotten file counted against the room, and so did the copy that was to replace it. A sleeper is waited for, for a day, by design.

**Fix.** A large object that only replaces its own file needs no room (`Store::has_room_to_mend`).

**What is left.** An archive with no byte of room left fetches nothing, since `Cx::has_room` stops the fetcher. A mended small batch is appended, and so does need room. The wait for a sleeper was not changed: archives never delete, so to repair at once would make a lasting copy each night, which is what `--sleeps` is there to prevent.

**Cost.** None.

**Test.** The case `full_archives_own_damage` of its script now passes. The other is expected to fail.
