# W158: a laptop's cap on suspect data kept out a replicated version in silence

**How it showed.** A tester of the core found it. A gateway was removed by an admin that had not heard of its last 1.2 GB, all replicated. A laptop with `--keep own` gave the version before with no warning, and said "not found" of a new name.
So could an ordinary laptop, while one of three archives was dark.

**Cause.** The cap yields only where three archives have told a laptop of a batch as it follows them. Past the cap a read fetched what is trusted, and had no doubt about the rest.

**Fix.** If the cap has kept out what may be replicated, reads and listings of that station warn, as for [W147](W147-sealed-suspect-version.md). No name would read as that data anyway. `vouch` ends that, and so does `write-off` on that laptop.
The cap was not lifted for reads, since it is all that bounds what a thief can make a laptop store.

**Test.** `a_suspect_version_that_the_cap_keeps_from_a_laptop_is_warned_of` got no warning without the fix. The tester's script finds all well.

**Cost.** S3 answers 409 for that station meanwhile. `write-off` counts all that the cap has kept out as one object.

**Attacked.** The tester's script found all well. The change was read, and no other case was played.
