# T33: `keep gauge/gauge~ID` chose the thief's admission of a replacement that had its station's name

**How it showed.** A tester who attacked the fix of [T31](T31-thief-moves-a-replacement.md) found it with random rosters, and then on the real programs. A replacement went by its predecessor's name, and a thief admitted it again with no `--replaces`.
`keep` offered the stations `gauge` and `gauge~ID`. An admin who truly answered `gauge` parted the gateway from its station: the alert ended, and the older files were "not found".

**Cause.** While the name was contested the true station went by `gauge~ID`, and the plain name meant a new station.

**Fix.** There, the new station is offered as the name with the gateway's own id, so the plain name never chooses it.

**Test.** `the_plain_name_of_a_station_never_chooses_an_admission_that_parts_a_namesake_from_it` failed without the fix.

**Cost.** None.

**Attacked.** Another tester played the theft on the real programs, and then removed the laptop, or restated the roster. Reads by name exited 3 until the `keep`, and then gave all the true files.
With no thief, four stations whose gateways had been replaced kept their names when their admin was removed or left out.
