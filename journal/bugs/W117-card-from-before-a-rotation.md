# W117: a card that went back to before a rotation lost rows in silence

**How it showed.** A tester rotated `level.csv`, had 1,000 rows of the next file replicated, and put the logger's card back as it was before the rotation. Those rows were then under no name, and no read warned.

**Cause.** The watcher took that for a rename back. A renamed file keeps its number, and only a number could cast doubt.

**Fix.** A renamed file is a [takeover](W92-deleted-rows-that-are-still-silent.md) if a new file in its place would have been unvouched, and the one that it displaces was written no earlier than itself.
A rotation moves each file onto an older one, so one that is made during a stop still does not warn.

**Test.** `a_card_that_goes_back_to_before_a_rotation_has_lost_rows_and_a_rotation_in_a_stop_has_not` fails without the fix.

**Cost.** The warning lasts until an admin settles it. A logger whose clock stands still warns of its oldest file after each rotation that the gateway did not see.

**Attacked.** A tester found it still silent if the lost rows were under 4 kB and had been saved in one part, or if the logger's clock had gone back between the two files.
Now any log that takes a later file's name unseen is a takeover, and a file that has been rotated counts as older than one that has not, whatever their times.
`a_card_from_before_a_rotation_has_lost_rows_though_they_came_in_one_go_or_the_clock_went_back` fails without that. If the gateway's own card goes back too, that is [W131](W131-gateways-card-from-before-a-rotation.md).
Six rotations by renaming and six by copying, half of them during a stop or after a kill, raised no warning. One that the gateway did not see can now warn if it drops a file that the gateway first met under its last name.

**What is left.** A longer file that is renamed back while the gateway watches is taken for the logger's own doing. That is no bug: the gateway saw the folder throughout, a [changed card](W71-card-swapped-between-looks.md) would have shown, and the name must read as the file that the logger put there (P60).
