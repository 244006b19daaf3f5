# W73: a power cut left zeros in a copy that `get -r` called current

**How it showed.** A tester of the clients found it, on a real ext4. The laptop lost its power some seconds after `get -r` had added rows to a copy. The copy had zeros for them, and every later run left it as it was.

**Cause.** The copy's new length and its stamp reached the disk before its rows.

**Fix.** The rows are synced before the stamp is set (`destination.rs`).

**Test.** `rows_that_have_not_reached_the_disk_do_not_make_a_copy_current` saw exit 0 without the fix. The tester's script no longer shows it.

**Cost.** One fsync for each copy that grows.

**Attacked.** A tester found that the fix broke shares that have no fsync: every other `get -r` of a growing file exited 1. Added rows are now synced as a whole file is, where that is possible.
`a_copy_grows_on_a_share_that_has_no_fsync` failed without that.
