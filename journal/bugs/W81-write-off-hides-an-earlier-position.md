# W81: after a restart, a loss that was written off hid a new one

**How it showed.** A tester of the core suspected it from reading, and a test of the outbox showed it. An object rots, the operator writes it off, and the gateway restarts. An object before it then rots too, and raises no alert.

**Cause.** The outbox noted how many objects were lost, and not which. So it took the new loss for the old one until it came to that again, and it never does in a range that has jumped the backlog and landed.
The note had no fsync either, so a power cut could leave more written off than lost.

**Fix.** `outbox/cursor` names the lost positions that the cursor has yet to pass. The note is durable at once, and `write-off` fails if it cannot be made so.

**Test.** `a_loss_that_is_written_off_hides_no_other_that_is_found_before_it_after_a_restart` counted none without the fix. The case with a jump was not played on real processes.

**Cost.** One fsync for each loss. The note has room for the last 48 stretches, and any before those are only counted, as all were.

**Attacked.** On a real gateway, a tester let the last of three large objects rot, wrote it off, killed the gateway, and let the first rot. `saved_lost` came back, and `sync` failed until a second `write-off`. The case with a jump was not played.
