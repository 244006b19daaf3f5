# W121: a new archive's `sync` ended before it had saved the reports of losses

**How it showed.** A tester of the operator's tools ran `sync` on a new archive, and then `recover read` on its folder. That gave the version before a reported loss, and exited 0.
A kill at that moment left the folder so. The tester of the promises saw the same with no `sync`, just after a loss had been reported (`testing/together`, seed 960211, one run in four).

**Cause.** Reports from other archives are gathered for two seconds before they are saved, and the goal of catching up did not wait for that.

**Fix.** A signed loss is saved as soon as it is heard of (`sync/alerts/reports`). An archive saves the rest when it has caught up, and waits for that commit (`sync/engine/goals.rs`). A `sync` now does so only once the archive is whole,
so that the commit also covers what came from an archive that it had to wait for.

**Tests.** `an_empty_archives_sync_ends_only_once_it_has_saved_the_reports_of_losses` and `a_loss_that_another_archive_tells_of_is_saved_at_once` failed without the fix.

**Cost.** At most one more small file in a commit that a `sync` waited for anyway, and one commit on each node for each loss.

**Attacked.** All archives were killed just after a gateway had reported a loss, and one was emptied, synced and killed four times. Every rescue exited 3. Seed 960211 passed four times in four,
once its check of metadata allowed for [W125](W125-rclone-and-a-stuck-clock.md).
