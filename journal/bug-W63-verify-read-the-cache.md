# W63: `verify` read the kernel's cache

**How it showed.** It said "Intact" over a bad sector, in an archive's segment and in a gateway's outbox. A tester who played the operator found it.

**Cause.** Only the watcher's reading back dropped the cache first.

**Fix.** `verify` first drops the cache of every file in the folders of `data` (`verify.rs:drop_caches_below`). Databases are left out, since closing one would drop its lock: the index, the catalog and the list of pins. The scrub is as it was, and finds such rot once the kernel has let the page go.

**Test.** `verify_reads_the_disk_and_not_what_the_kernel_remembers_of_it` zeroes a block beneath a real ext4. It got exit 0 without the fix.

**Cost.** `verify` opens each file once more, and what was cached is read again.

**Attacked.** Its script passed for an archive and for a gateway. No other fault was tried.
