# W122: objects that only a bucket had were called lost while that was down

**How it showed.** A tester of the operator's tools stopped the bucket of every archive, and wiped a gateway. `ls` said rightly that objects were missing because the laptop was behind.
It also said that they were lost, and advised a `write-off`.

**Cause.** Holes are found in what the laptop lists. It had a later batch of the old disk, and could not fetch those before it, which looked like a backlog that went with that disk.

**Fix.** The doubt about what could not be fetched keeps the positions that archives claim, and a hole within those is not told again (`reader/whole/fetch.rs`, `holes.rs`).
The read still exits 3.

**Test.** `what_only_the_bucket_has_is_not_called_lost_while_that_is_down` found the word without the fix.

**Cost.** None. With no archive in reach nothing is claimed, so a laptop that was left in this state still tells of a loss, beside saying that it is behind.

**Attacked.** The bucket's outage was not staged again. Its neighbour was: laptops with 0 to 70 MB free, running and stopped, read a station that had a held-up object. Each exited 3, and said
that it was held up, beside being behind if its disk was too full. None called it lost.
