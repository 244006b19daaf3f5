# ops13: `verify` skipped several kinds of file

**Found by** a model that tested the operator's tools.

**How it showed.** It said "Intact" with a flipped bit in an archive's announcements, its record of what it has held, or an order's file.

**Cause.** Each was added after `verify`, and nothing noticed that it was left out.

**Fix.** `verify` and the scrub read those, and the outboxes' cursors. All but the orders' files are written again from memory. The watcher's cursors and a laptop's `courier/` are still checked only as they are used.

**Test.** `verify_finds_rot_in_every_kind_of_file_that_an_archive_or_a_gateway_keeps`, which goes through whatever folders it finds.
