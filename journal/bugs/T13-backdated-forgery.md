# T13: `--trust-before` trusted a backdated forgery

**How it showed.** A thief set a stolen gateway's clock to a time between its last honest object and the theft. `--trust-before`, with the
true time of the theft, trusted what it then saved.

**Cause.** The only evidence was the gateway's own date.

**Fix.** An archive notes when it signs a receipt, for 64 batches of each producer that grow further apart with age
(`sync/holder/stamps.rs`). The command asks every archive, and stops unless each batch that it would trust lies behind one that two of them
had before that time. It then offers both stretches for `--trust-batch`: the one that is proved, and the one that is only dated so.

**Test.** `a_forgery_that_is_dated_between_the_last_honest_object_and_the_theft_stops_a_removal_by_time`. Without the fix the removal went
ahead.

**Cost.** The flag needs two archives in reach, unless it trusts nothing. It also stops for honest data that arrived late, whose stamp was
thinned out or lost in a crash, or that an earlier version took. One new query, and a file of up to 3 kB a producer on each archive, written
every five minutes while data arrives.

**Attacked.** The archives were killed and their indexes deleted, before and after the forgery. The command stopped, and removed nothing.
