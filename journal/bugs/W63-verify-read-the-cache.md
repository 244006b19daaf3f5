# W63: `verify` read the kernel's cache

**How it showed.** It said "Intact" over a bad sector, in an archive's segment and in a gateway's outbox. A tester who played the operator found it.

**Cause.** Only the watcher's reading back dropped the cache first.

**Fix.** `verify` first drops the cache of every file in the folders of `data` (`verify.rs:drop_caches_below`). Databases were left out, since closing one would drop its lock, and so was the scrub.

**Test.** `verify_reads_the_disk_and_not_what_the_kernel_remembers_of_it` zeroes a block beneath a real ext4. It got exit 0 without the fix.

**Cost.** `verify` opens each file once more, and what was cached is read again.

**Attacked.** Its script passed for an archive and for a gateway. No other fault was tried.

## The pins, and the scrub

**How it showed.** A developer tried what that fix had left out, on a real ext4. A running laptop's `verify` said "Intact" over a bad sector in what it had pinned. An archive whose data fits in memory never found one by its scrub, and went on counting as a copy.

**Fix.** Before the catalog or the pins are checked, SQLite lets go of its pages, and the kernel's are dropped through SQLite's own descriptors (`drop_cache_if_open`). The scrub drops each file from the cache once it has checked it, so it finds such rot in the next pass, or the one after.
The index is still read as the kernel has it. It holds no data, and its rows have checksums, so it is made again whenever its rot is met.

**Test.** `verify_reads_what_is_pinned_from_the_disk` got exit 0 without the fix, and `the_scrub_finds_rot_beneath_what_the_kernel_remembers` timed out.

**Cost.** Each file leaves the cache once in each pass of the scrub.

**Attacked again.** One sector at a time was made unreadable beneath a running node's cache. A laptop's `verify` exited 3 for its catalog, pins, keys and segments, and an archive's for its keys and a large object. The scrub found those, and a segment's.
For an archive's segment `verify` exited 1, after 469,000 reads of that sector had failed. That was not traced. The index, `held` and the outbox's cursor were not read from the disk.
