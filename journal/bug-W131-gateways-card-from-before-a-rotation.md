# W131: a gateway's own card from before a rotation loses rows in silence (partly open)

**How it showed.** A tester who attacked [W117](bug-W117-card-from-before-a-rotation.md)'s fix put back the gateway's folder together with the logger's, as an image of one card does. The old card had rotated `level.csv`,
and sent 500 rows of the next file. Once the logger added a row to the older file, those were under no name, and no read warned. That breaks P61.

**Cause.** The cursors went back too, so the watcher saw only a file that grew. A reader looked for another disk's rows only in the same file.

**Fix.** A reader also warns of a file that another disk began after the latest's, unless that went on under another name (`Rivals::begun_since_its_image`).

**Test.** `a_gateways_own_card_from_before_a_rotation_has_lost_rows_only_if_the_loggers_folder_is_on_it` fails without the fix.

**Cost.** The lookups for another disk's versions are made twice.

**Still open.** The warning ends when the logger next rotates or replaces the file while the gateway watches, for the latest is then the younger. If that comes before any row, there never is one.
To keep it, a reader would have to find the first version that the card saved after it was put back, behind any number of later files. That has not been tried.
