# L24: `remove` retired the last holder while two archives were empty

**How it showed.** A tester of the core found it, on four real archives. Two of a write's three holders came back empty, and the third was down. `remove` of that one exited 0 without `--force`. The rest became whole, and `get` gave the older version in silence.

**Cause.** The check counted as dark only the archives that gave no heartbeat. A reader also counts those that are not whole.

**Fix.** So does the check: a laptop is now told an archive's footing with each heartbeat (`admin/copies.rs`).

**Test.** `an_archive_that_is_down_is_not_removed_while_two_others_are_back_with_empty_disks` saw the removal succeed without the fix.

**Cost.** The cure for `cannot_vouch` takes `--force`, since nothing shows that an archive which has restarted did not come back with an old disk. An archive of an earlier build counts as before.

**Attacked.** A tester reran the first script, which passed, and then removed an emptied archive too: see [L26](L26-remove-of-an-emptied-archive.md). With the last holder's budget spent, `remove` refused.
