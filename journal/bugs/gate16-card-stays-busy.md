# gate16: A card stayed busy if the watched folder was a folder on it

A model that tested the watcher found it. `umount` still failed 93 seconds after the last write.

**Cause.** Only a mount on or below a watched folder counted as a card.

**Fix.** So does any disk that has neither `/` nor the node's own folder.

**Cost.** On such a disk, a file that has been still for a minute is closed, so rows that it gains just before it is moved out can be missed.

**Test.** The bug's script.
