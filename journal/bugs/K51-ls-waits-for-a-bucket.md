# K51: `ls` hangs while the cold store is down

**Found by** a model that reproduced the stated limits.

**Cause.** `Patience` in `reader/ranges.rs` waited five minutes, whether archives say nothing of their bucket or say that it is down.

**Fix.** It gives up after 30 s in which every answer came from an archive that says that its bucket is down. A break in the connection begins that count again, since a restarted archive has yet to try its bucket.
That is what `a_read_from_a_bucket_that_is_down_outlasts_any_number_of_short_breaks_in_its_connection` needs, and one timeout could not give both. The five minutes still bound the whole wait.

**Test.** Its script in `testing/known/settled`. `ls` exited with 3 after 44 s, in one run.

**Cost.** A read no longer outlasts an outage of between half a minute and five. It must be run again.
