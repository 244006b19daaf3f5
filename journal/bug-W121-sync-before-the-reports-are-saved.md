# W121: a new archive's `sync` ended before it had saved the reports of losses

**How it showed.** A tester of the operator's tools ran `sync` on a new archive, and then `recover read` on its folder. That gave the version before a reported loss, and exited 0.
A kill at that moment left the folder so.

**Cause.** Reports from other archives are gathered for two seconds before they are saved, and the goal of catching up did not wait for that.

**Fix.** An archive saves them when it has caught up, and waits for that commit (`sync/engine/goals.rs`). A `sync` now does so only once the archive is whole,
so that the commit also covers what came from an archive that it had to wait for.

**Test.** `an_empty_archives_sync_ends_only_once_it_has_saved_the_reports_of_losses` failed without the fix.

**Cost.** At most one more small file in a commit that a `sync` waited for anyway.
