# A watched file has one identity

Status: current

**The problem.** About ten places compared inode numbers, each in its own way, and none knew the device. Testers with two cards found one logger's database read as another's, a log that was never saved, and a picture that left the listing.

**The decision.** `Identity` has a device, an inode and a birth, all private. It answers two questions. `may_be` says that nothing shows two files, and the bytes must then decide. `is_surely` also wants an equal birth with a fraction of a second. A `Hint`, for cursors that rest, only says which slot to read.

| Option | Verdict |
|---|---|
| Store the device in the cursor | Devices are numbered afresh at each boot, so a rename while the gateway was off would look like another card's file. A cursor learns its device at the first scan instead. |
| Store the file system's id | FAT's and many FUSE mounts' are made from the device, or are zero. |
| Use the mount's id | A bind mount gives one file two. |
| Trust no birth at all | A recording that gets its header and its name while the gateway is off would be listed twice on every disk. |
| Always believe identity before bytes | `rsync`, and any logger that writes a new copy for each row, would list a file for each row. It is believed only of an undated log that was seen to grow in place. |

None of these was built or measured. They were ruled out by reading.

**What is left.** Until its first scan after a start, a cursor may be of any card. It can then be mistaken only for a file with its inode number and either its bytes or its birth to the nanosecond.
The loggers' model has no second card, since it cannot choose inode numbers without mounting disks. Three scripts mount them.
