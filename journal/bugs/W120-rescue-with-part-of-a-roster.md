# W120: `recover read` succeeded with part of a roster

**How it showed.** A tester of the operator's tools damaged an archive's files at random. With both copies of the roster damaged, the rescue called every
object suspect, wrote nothing, and exited 0. Likewise, with the file of gateways' reports damaged, it gave the version before a reported loss, and exited 0.

**Cause.** A small file that could not be read counted as an empty one, and `identity/roster` gave up whatever was intact in it.

**Fix.** Either counts as a damaged place, so the rescue writes what it can and exits 3 (`reader/salvage/mod.rs`). So does a folder that has batches, and no roster in its
store. Only the store's roster has a checksum, so an intact `identity/roster` does not excuse that. The Python reader has the same rule for the roster.

**Tests.** `a_rescue_does_not_succeed_with_part_of_a_roster` and `a_rescue_does_not_succeed_if_the_reports_of_losses_have_rotted` found exit 0 without the fix.

**Cost.** A rescue that is in fact whole exits 3, if the store's roster is gone.

**Attacked.** After a reported loss, the store's roster and the file of reports were each emptied, halved, zeroed, spoiled in one copy, and deleted. The rescue exited 3 in nine cases.
With the reports deleted it gave the older version and exited 0, since that looked like a file that was never written.

**Second fix.** An archive that has heard of a signed loss also keeps `files/had-losses`. If that is there and the reports are not, both readers call the folder damaged.
`nor_does_it_if_they_have_been_deleted` found exit 0 without it. A folder that has lost both files is, byte for byte, that of an archive which had yet to hear of the loss.

**Attacked again.** The tester's script, with the reports deleted, found all well after the second fix.
