# H118: a rotation while a gateway is put back from an image passes for lost rows

**The warning no longer exists.** It went with the search for lost rows, when [each file got one key](../one-file-one-key.md). Its script [has been played on the new watcher](K85-scripts-deleted-unplayed.md), and is in `testing/known/settled`.

**How it showed.** A tester who attacked the fix of [W131](W131-gateways-card-from-before-a-rotation.md) put back the gateway's folder alone, from an image that was older than the logger's present file.
The logger rotated that file while the gateway was off. Every row read under some name, but `level.csv` warned of lost rows. That breaks P20. With no rotation in the stop, or no image, nothing warned.

**Cause.** The image has no cursor for the rotated file, so that is saved under its new name as a new file. Nothing ties it to the old card's, and a reader looks for the missing rows only in the files that took their name.

**Why it is not fixed.** A reader would have to compare the bytes of other names, and nothing tells it which. No fix has been tried.

**Meanwhile** the bytes are right, and `settle` ends the warning, and S3's refusal. Until then it follows the next file when that is rotated, or else stays on the name.
