# rush2: a log that is zipped at night fails every sync

**Who found it.** The model tester `rush`, on unchanged programs.

**How it showed.** The class is WRONG. A log ends in half a row when the gateway stops. The logger finishes it, zips it within the watched folder, and begins the next. The zip arrives with every row, yet `watch_unsaved` is raised and `sync` exits 3. Each such boot raises it again, and the cure names nothing that can be mended. It breaks the rule of docs/WATCHING.md that this happens when bytes of a log are gone. It showed in 2 plays of 2. `2e17df333` does not have it (0 of 2), nor has the control (0 of 2).

**Cause.** A restart forgets the copy of the unended line, so `lacks_seen_bytes` in `matching/remnants.rs` holds. The gateway does not look into a zip, and `Missed::has_readings` turns that doubt into a failure for a day.

**Fix.** Before it tells of a loss, the gateway looks into the zip files that are no older than the log. If an entry begins with all that is saved, and has the unended line after that, nothing is lost. Dropping the alert for any half row, or beside any new archive, would have been a guess that data is safe.

**Cost.** Up to 16 zip files are read, only when an alert would otherwise be raised. The entries' headers are walked by hand, since no library for zip is among the dependencies. A tar file, another method than deflate, or a later entry of a zip that was written to a pipe still raises the alert.

**Test.** `testing/known/settled/rush2_log_that_is_zipped_at_night_fails_every_sync.py`, and `half_a_row_that_a_restart_forgets_is_no_failure_if_a_zip_has_it`.
