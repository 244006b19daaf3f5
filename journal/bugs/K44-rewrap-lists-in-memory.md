# K44: the lists of a rewrap are in memory

**Who found it.** A model that read the project's own records.

**How it showed.** Only by [a sum](../rewraps-under-shares.md#what-breaks-next): 1.8 million capsules on each archive would pass 256 MiB after a removal.

**Cause.** The capsules that are due, and those that await erasure, are listed in memory.

**Fix.** They are [rows of the index](../rewrap-in-year-ten.md).

**Test.** `the_lists_of_a_rewrap_are_paged_from_the_index_and_outlast_a_restart`, in `crates/sync`. It took the place of one that counted the entries of a list in memory, and was expected to panic.
