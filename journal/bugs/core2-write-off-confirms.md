# core2: `write-off` made `sync` confirm what was not announced

**Found by** a model that tested the protocol.

**How it showed.** On the small side of a split, `write-off` failed, and the next `sync` exited 0.

**Cause.** Ending the `cloned` alert also dropped every unannounced run, lost or not.

**Fix.** It drops [only what every archive has lost](../confirming.md#a-write-that-will-never-be-announced), and `sync` now names that case. After a denial, each visit costs some 20 bytes more.

**Test.** `a_write_off_does_not_give_up_a_write_that_only_lacks_its_announcement`, and `a_write_that_vanishes_before_it_is_announced_fails_each_sync_until_it_is_written_off`.
