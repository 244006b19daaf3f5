# K86: an edit far back in a long log gives a state that never was

**Who found it.** A model that replayed the recorded limits.

**How it showed.** A row of a 7 MB log was corrected, and rows were added. After a `sync`, a read had the new rows and the old one.

**Cause.** Only the end of a file of over 4 MiB is compared as it grows.

**Fix. It is narrowed.** A long log that has changed is compared whole before its new rows are saved, as long as a budget lasts. All such logs share 512 kB a second, of which 32 MiB can be saved up. So a log of 30 MB with a row a minute is always right. A faster or longer one waits for its turn: 14 seconds at 7 MB, and 200 at 100 MB, where it was an hour. A `sync` has it compared at once, as for [K12](K12-sync-exits-0-with-rows-unsent.md).

A fixed pause between two comparisons was built first. It left a slow logger wrong whenever two rows happened to come close together.

**Cost.** Up to 512 kB a second is read and hashed while long logs grow.

**Test.** `an_edit_far_back_in_a_long_log_is_found_before_the_next_row_is_saved`, and two scripts in `testing/known/settled`. One in `testing/known/bugs` spends the budget, and shows what is left. That is [a stated limit](../../docs/KNOWN-LIMITS.md#watched-folders). It is one of cost, and is not proved to have no fix.

## Why the rest stays

Any byte that is not read may be the edited one, so no state can be vouched for without reading the whole log after its last row. That leaves two ways, and neither was built. Reading it at each look keeps a gateway on a battery busy for good. Holding rows back until the next whole reading makes them late, and loses them if the log is begun again meanwhile. A higher `SHORT_BYTES` would pass the script, and only move the bound.

[A second reading](../second-reading-of-the-last-changes.md#the-proofs) proposed a third way: save each row at once, and compare the whole log before the rows are sent. We traced it through the code, and did not build it.

- On a live link, a row that follows a pause leaves at once. For a logger that writes once a minute, one reading for each sending is one for each row.
- If the comparison fails, the saved rows must be taken back, since they go on from the unedited bytes. Only rows that are held can be replaced. A backlog of over 192 kB of one file, or a `put`, lets them go.
- If the log has been begun again by then, there is nothing to compare, and the rows must go as they are.

So it would add a gate on the outbox, and still leave the limit.

**How far it reaches today.** In a growing log of over 4 MiB, an edit far back is sought at 512 kB a second, with 32 MiB in hand, and at each `sync`. If rows come faster than the log can be read at that rate, a read has the new rows beside the unedited one until its turn comes.
