# W117: a card that went back to before a rotation lost rows in silence

**How it showed.** A tester rotated `level.csv`, had 1,000 rows of the next file replicated, and put the logger's card back as it was before the rotation. Those rows were then under no name, and no read warned.

**Cause.** The watcher took that for a rename back. A renamed file keeps its number, and only a number could cast doubt.

**Fix.** A renamed file is a [takeover](bug-W92-deleted-rows-that-are-still-silent.md) if a new file in its place would have been unvouched, and the one that it displaces was written no earlier than itself.
A rotation moves each file onto an older one, so one that is made during a stop still does not warn.

**Test.** `a_card_that_goes_back_to_before_a_rotation_has_lost_rows_and_a_rotation_in_a_stop_has_not` fails without the fix.

**Cost.** The warning lasts until an admin settles it. A logger whose clock stands still warns of its oldest file after each rotation that the gateway did not see.

**What is left.** This goes by the logger's times. If its clock also went back between the two files, the card looks like one that was rotated.
