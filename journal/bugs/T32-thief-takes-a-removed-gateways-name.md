# T32: a thief's own key took the name of a station whose first gateway had been removed

**How it showed.** A tester who attacked the fix of [T31](T31-thief-moves-a-replacement.md) found it with random rosters, and then on the real programs. The stolen laptop had admitted `gauge`, which had since been replaced.
From an older backup, the thief admitted a key of its own as `gauge`. Once the thief had removed the laptop, or an admin had restated the roster, that key owned the name.
After it was removed no alert stood, and every file of the station was "not found".

**Cause.** The stronger claim wins a name. A thief can void the true one, and a restatement leaves a removed gateway out. A void member raises an alert and is readmitted, but a removed one does neither.

**Fix.** Such a name is contested, if no admin in office stands behind the winner, and the other gateway was removed by one who knew nothing of the winner. `contested_name` stands while either station has a member, and `keep NAME~ID` ends it.

**Test.** `a_thiefs_key_cannot_take_the_name_of_a_station_whose_first_gateway_has_been_removed` failed without the fix. Both ways now end in a refusal on the real programs.

**Cost.** One rule of the roster changes, and no bytes. Earlier builds go on giving the name to the thief's key until the `keep`. A thief can contest the name of a gateway that the stolen laptop admitted, until that is kept, as it could by renaming it.

**Attacked.** Another tester played the theft on the real programs, and then removed the laptop, or restated the roster. Reads by name exited 3 until the `keep`, and then gave all the true files.
With no thief, four stations whose gateways had been replaced kept their names when their admin was removed or left out.
