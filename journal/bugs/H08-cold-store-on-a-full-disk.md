# H08: `--cold-store` never started on a full disk

**How it showed.** The cure for `disk_full` ended with "No space left on device", even with a bucket that had been in use all
along.

**Cause.** Each start wrote `cold/location` again. And before the first file can be removed, its stub needs a block.

**Fix.** The location is written only if it has changed. With under 64 KiB free, `run` gives up the room that was set aside for
the roster, which is enough for the settings and the first stub.

**Test.** `a_bucket_cures_a_disk_that_is_full_to_its_last_block`: the archive did not start.

**Cost.** Such an archive has no reserve until it next saves its roster.

**Attacked.** An archive that was killed in its first uploads from a full disk moved every file after its next start.

**If the disk is filled again** before any file has moved, a stub had no block. The folders of stubs are now made when the bucket is given, and a
stub for which there is no room is a hole as long as its file, which takes none. It is replaced by an ordinary one once the file has gone.
`a_bucket_cures_a_disk_that_is_filled_again_before_anything_has_moved` waited in vain without that. An earlier build takes such a stub for a
rotten one, and fetches the file from other archives.

**Attacked again.** An archive whose files had all moved lost its index, and then started once each with `cold`, `cold-segments` and `cold-large` out of reach.
After each, it served both its objects, `verify` passed, and there was no alert.
