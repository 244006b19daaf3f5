# H72: rot in the name that repeats the cursor made a false loss, or hid a real one

**How it showed.** A tester who attacked the fix of [H63](H63-backup-over-a-gateway.md) changed digits of the name in `data/released`, on a real gateway. With the position and the count of losses raised, `saved_lost` stood and reads of the station exited 3, though all had arrived.
With the position raised and the log deleted too, four saves were gone, `sync` exited 0, and there was no alert.

**Cause.** The name could move the cursor, and had no checksum.

**Fix.** It ends in a CRC, and a name that does not match is ignored (`outbox/released.rs`).

**Test.** `rot_in_the_name_that_repeats_the_cursor_hides_no_loss` counted no loss without the fix. The tester's cases now pass.

**Cost.** None. No release has written the name without a CRC.
