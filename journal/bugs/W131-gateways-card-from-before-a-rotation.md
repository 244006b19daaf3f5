# W131: a gateway's own card from before a rotation loses rows in silence

**How it showed.** A tester who attacked [W117](W117-card-from-before-a-rotation.md)'s fix put back the gateway's folder together with the logger's, as an image of one card does. The old card had rotated `level.csv`,
and sent 500 rows of the next file. Once the logger added a row to the older file, those were under no name, and no read warned. That breaks P61.

**Cause.** The cursors went back too, so the watcher saw only a file that grew. A reader looked for another disk's rows only in the same file.

**Fix.** A reader also warns of a file that another disk began after the latest's, unless that went on under another name (`Rivals::left_on_other_disks`).

**Test.** `a_gateways_own_card_from_before_a_rotation_has_lost_rows_only_if_the_loggers_folder_is_on_it` fails without the fix.

**Cost.** The lookups for another disk's versions are made twice.

**Attacked.** The warning ended when the logger next rotated or replaced the file while the gateway watched, for the latest was then the younger. If that came before any row, there never was one.
The watcher's developer found a neighbour: rows that the old card had added to the same file were warned of only until that file was rotated.

**Second fix.** A reader now finds the first version that the card saved under the name after it parted from the other, behind any number of later files. The other's file has dropped out if that version is of an older file, or of one that the logger
was seen to put in that one's place. If both cards had the file, and this one has rotated it, the other's last part conflicts unless the rotated file has its rows. Nothing warns if the logger's folder was not on the card, for the rows are then found by their bytes, [unless the logger rotated them while the gateway was off](H118-rotation-while-a-gateway-is-put-back.md).

**Its test.** `the_rows_that_a_card_which_was_put_back_lacks_are_named_behind_any_rotations` fails without it. `tools/reader/tests/test_watched.py` checks that the Python reader agrees.

**Its cost.** The warning, and S3's refusal of the name, last until an admin settles it. A read of a name that another disk has saved makes a few more lookups.

If the logger's file is begun again or rotated before the card's first look, the gateway has seen what any stop can leave, and [that warning](W03-rows-that-drop-out.md) lasts until the logger next replaces the file.

**Attacked again.** The script that showed it now passes. A tester put back the gateway's folder alone, under 120 loggers that rotate before and after the image, and no name warned. With a rotation during that stop many did, falsely: that is [H118](H118-rotation-while-a-gateway-is-put-back.md).
