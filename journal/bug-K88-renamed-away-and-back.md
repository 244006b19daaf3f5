# K88: a file that is renamed away and back reads as another card's

**Found by** the model of histories, and reproduced on real processes. The bug is open.

**Cause.** The restored card finds its file as the image had it, and [saves nothing](histories.md#a-rename-that-no-scan-saw). So no reader can tell that the card was ever put back.

**What could be done.** Only the gateway can give the evidence. Once it learns that its card was put back, it could save an empty part for each file whose `ctime` has changed, naming nothing that it has heard. Readers would make a conflict of that.

**Why that was not done.** The file's inode, size and `mtime` are as in the image, and only its `ctime` is later. A whole card that is put back, and on which `chown` then runs, shows just that for every file, while the archives have newer rows of each. So the part must never become the latest. It has to be a new kind of word, which only raises a doubt, and which earlier readers do not take for a version. No label has room for that today.

**A second look.** A card that takes over now [signs an account](what-a-card-signs.md#what-a-new-card-says), so readers can tell that it was put back. They could then make a conflict of each name whose latest file only the
abandoned side saved, and which displaced a file that the restored card has. Its watcher saves such a name again, unless the old file is back or the name is gone. That needs the account to name the card's last dot,
and the same rule in the lazy read and the Python reader. It was not built, so this is no proof that there is no fix.

**A third try.** A part with the name of each such file passed the script. It was taken back, since it makes an old file the latest after that `chown`.
