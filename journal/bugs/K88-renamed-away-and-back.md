# K88: a file that is renamed away and back reads as another card's

**Found by** the model of histories, and reproduced on real processes.

**Cause.** The restored card found its file as the image had it, but for its `ctime`, and [saved nothing](../histories.md#a-rename-that-no-scan-saw). So no reader could tell that the name had changed hands.

**Fix.** A rename gives the file's `ctime` and its folder's `mtime` the same moment, and a `chown` touches only the first. Where a first look finds that the two agree within a tick, the gateway now
treats the move as it does a `touch`, and saves an empty part. That needs no new state or label, and costs nothing unless a file has been away. It is a sign and no proof: a `chown` in the very tick in which the logger makes its last file looks the same, and has the old card's file read as after a wipe.

**Where no sign is left.** The folder's time is lost once any other name in it is made or removed, and both times are lost if the files are copied back. Take then two histories.
In the first, the file was away and came back, so it is the latest. In the second, the whole card was put back with its folder, and `chown` was run, so the other card's file is the latest.
The gateway finds the same cursors and the same answers from `stat`, and the archives hold the same objects. So whatever is read in one is read in the other, and is wrong in one.
But a refusal would be right in both, as [a second reading](../second-reading-of-the-last-changes.md#the-proofs) found. So readers now refuse.

| Option | Verdict |
|---|---|
| Save a part for every file whose `ctime` has changed | It passed the script, and was taken back. After that `chown` each old file became the latest, and a container that runs `chown` at each start paid a part for each file. |
| The same, if the folder has changed at any time since | It mends more of the first history, and breaks the second whenever a logger makes a file before the first look. |
| Have readers refuse each name that only the abandoned card displaced | It gives neither history its answer. It would end the silence, at the price of a conflict on each such name that the logger has since deleted, after every restore. **Chosen.** It costs the radio about ten bytes for each restore. |
| The same, from lives alone | A card that has nothing to send has no life. And a thief's copy, or a clone of long ago, would put old meshes' names in doubt. |
| Have the gateway save an unsure part for each such file, once it hears that it was put back | It spares the deleted names. But it needs a new label and a mark in each cursor that outlasts a kill, and costs a part for every file on a FAT card. |

The account in which a card takes over now has the dots that it had at its start, as field 10. With later ones, a card that is put back at each boot, and only holds files back, would sign a new fork each time. A card that comes back after a spare signs one too, which it used to leave to its batches. The catalog keeps the account beside the lives, so `resolve` decides for every reader.
The conflict does not stop a listing, and there is none if the latest begins with all of the earlier file. A card that is put back so often that it shifts its positions signs no account, since archives take only so many forks. Its names read as after a wipe.

**Test.** The two settled scripts, and `a_file_that_is_renamed_away_and_back_claims_its_name_again_and_one_that_is_given_a_mode_does_not`. The model takes its folders' times away, since the real clock would decide its seeds.
