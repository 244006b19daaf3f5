# rush1: a declared JSON file that grows fails every sync

**Who found it.** The model tester `rush`, on unchanged programs.

**How it showed.** The class is WRONG. A logger rewrites a declared JSON file with one more reading each time. Every reading arrives, yet `watch_unsaved` says that rows are lost, and `sync` exits 3. By docs/WATCHING.md that lasts for a day, and `close` and `export` fail too. It breaks the rule of that page that this happens when bytes of a log are gone. It is a race: the script, with eight files, showed it in 2 plays of 2, and a form with one file in 0 of 3. `2e17df333` does not have it (0 of 2), nor has the control (0 of 2).

**Cause.** This is from reading, and was not traced. A write that comes between the listing and the cut leaves a new cursor with a stamp and no saved bytes. The next scan displaces it, and `tell_of_missed` in `matching/remnants.rs` counts any declared file for which `lacks_seen_bytes` holds. Nothing of that state was ever read, and the next file has all its readings.

**Fix.** The scan that meets a write leaves the file's last bytes, and notes them as unended. If it then cannot read the rest, the next scan took those bytes for a reading that another table had replaced. So bytes that are left now say, in `Unended::is_no_reading`, whether any log would lack a reading without them. A document's closing bracket is none, and nor is what was read of a file that never grew while that was being written anew. The cursor then goes on with the next state, and nothing is told.

**Cost.** A state of a declared table that a write overtakes in the midst of a scan is skipped with no alert, as one between two scans is. The race was not traced, so the script is the only evidence of its cause.

**Test.** `testing/known/settled/rush1_declared_json_that_grows_fails_every_sync.py`, and `a_file_that_goes_while_the_gateway_is_off_is_a_failure_only_if_it_had_a_reading`.
