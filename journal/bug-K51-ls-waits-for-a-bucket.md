# K51: `ls` hangs while the cold store is down

**Found by** a model that reproduced the stated limits. The bug is open.

**Cause, from reading the code.** `Patience` in `reader/ranges.rs` waits five minutes, whether archives say nothing of their bucket or say that it is down.

**What stands in the way.** `a_read_from_a_bucket_that_is_down_outlasts_any_number_of_short_breaks_in_its_connection` needs a read to outlast 50 s of that, and the script allows 90 s. A timeout between the two would be thin on both sides. The read should rather say at once what it is waiting for.
