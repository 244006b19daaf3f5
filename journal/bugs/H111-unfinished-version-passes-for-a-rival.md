# H111: an unfinished version passed for another disk's

**How it showed.** A tester of the clients found it, with no fault. A watched file of over 16 MiB was saved again, and only its start had arrived. `get` gave the right bytes, but told of a conflict, and S3 refused the station's listing.

**Cause.** The name then reads as the version before. Its rivals were looked for as if that were the latest, so the later parts were found.

**Fix.** The parts of versions that were passed over as unfinished are no rivals. The warning that says so stays.

**Test.** `a_long_file_of_which_only_the_start_is_saved_again_is_unfinished_and_no_conflict` failed without the fix.

**Cost.** None.

**Attacked.** A tester reran the first script, which did not show the bug.
