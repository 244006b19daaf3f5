# hub3: `put --wait` succeeded while `saved_lost` stood

**Found by** a model that checked the promises.

**How it showed.** An earlier file had rotted, and `sync` failed. `put --wait` exited 0 in silence.

**Cause.** It compared the counts of losses from before and after its own wait.

**Fix.** It prints its own lines, and then fails until the loss is written off.

**Test.** `a_put_that_waits_fails_until_an_earlier_loss_is_written_off`.
