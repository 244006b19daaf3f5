# K84: the test of a flood of envelopes allowed three times their bytes

**Who found it.** A model that read the project's own records of its tests.

**How it showed.** Memory could have more than doubled before the test of [T21](T21-endless-dials.md) failed.

**Fix.** It allows twice their bytes, and prints what they took. Eight runs on a busy host took 1.29 to 1.36 times.

**What stays.** The first script wanted 31 MB of envelopes to take under 16 MB, which needs them on the disk. No promise asks for that. P111 allows an archive 256 MiB, and the two sets hold 64 MiB at most.

**Test.** `a_flood_of_envelopes_takes_an_archive_little_more_memory_than_their_bytes`.
