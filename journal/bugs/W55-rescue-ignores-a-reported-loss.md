# W55: `recover read` ignored a loss at the end of a log

**How it showed.** `get` exited 3 for a signed loss. `recover read` of a folder that had the same report wrote the older version, and exited 0. A tester who acted as the operator found it.

**Cause.** It had its own, shorter way from reports to holes.

**Fix.** It takes up the folder's reports as a node does (`stored_accounts`), and goes by the same function as `get` (`all_holes`).

**Test.** `recover_read_tells_of_a_reported_loss` failed without the fix. The tester's script finds all well with it.

**Cost.** None.

**Attacked.** A tester played the first script again, with the fix of [W87](W87-loss-of-a-cards-first-objects.md), and all was well. No other form was tried.

**What the fix broke.** `recover read` took a loss that only a removed gateway had reported for damage to the folder, and exited 3, where `get` only warns. So a thief could fail a rescue.
`a_suspect_batch_beyond_a_hole_stops_no_read` failed whenever the archive had saved that report in time. Such a hole now has a fate of its own, `Alleged`, which warns in both.
`recover_read_only_warns_of_a_loss_that_a_removed_gateway_has_reported` stops the archive first, so that it always has the report, and got exit 3 without this.
