# K44: the lists of a rewrap are in memory

**Who found it.** A model that read the project's own records.

**How it showed.** Only by [a sum](rewraps-under-shares.md#what-breaks-next): 1.8 million capsules on each archive would pass 256 MiB after a removal.

**Cause.** The capsules that are due, and those that await erasure, are listed in memory.

**Not fixed.** They could be paged from the index, as handouts are.

**Test.** A gateway makes one capsule for each start or day, so unchanged programs cannot make that many in a test. `the_capsules_that_await_a_rewrap_take_no_more_memory_as_they_grow_more`, in `crates/sync`, counts the entries of one list instead. It is expected to panic.
