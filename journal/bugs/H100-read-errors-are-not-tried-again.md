# H100: what the last holder had failed to read was tried again only by the weekly scrub

**How it showed.** A reviewer saw it in the script of [W101](W101-read-errors-on-the-last-holder.md). A minute after the read errors had ended, the file still could not be read.

**Cause.** Rot hurried one pass of the scrub. If the errors outlasted that, or the archive was restarted, the next pass came at the usual pace.

**Fix.** While an archive lacks something that it once held, and that no live archive has, it hurries a pass again after 2 s, and then after pauses that double (`Scrubber::retry`). A start, or new rot, begins that afresh. `write-off` ends it.
A batch of which only the bodies failed is left to the salvage, which already tries again.

What is found again is claimed only after a commit. So readers are told of the lack until then, or a read could say "not found" meanwhile, and for good if the disk has failed (`known_lacks`).

**Test.** `what_only_this_archive_had_and_could_not_read_is_tried_again_also_after_a_restart` had nothing back after 40 s without the fix.

**Cost.** After a loss that is for good, an archive reads its whole store up to 18 times more, for each start, until that is written off.

**What is not a bug.** In that script ext4 may also fail an `fsync`, since it cannot read its own tables. The archive then shows `disk_failed`, and stores and claims nothing more until it is restarted, as the alert says.
A later `fsync` would succeed without having written the same pages, so it cannot just try again.

**Attacked.** The file read again about 2 s after the errors had ended, also with a kill during or after them.

**What it later broke.** Once archives had to catch up after any damage, each hurried pass made them do so again, for rot that they knew of. With one object rotten on all three archives, a gateway's `sync` then exited 3 now and then, in 21 meshes of 24.
The store now says whether anything has come off its shelves since a scrub last told of damage (`ScrubStep::is_old_damage`).
