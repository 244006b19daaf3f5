# W77: a station that two admins gave away at once misled in three ways

**How it showed.** A tester of the operator's commands found it. With two replacements for one gateway, `recover read gauge/` wrote nothing and exited 0, and the `keep` that `get` advises settled nothing.
And if both admins admitted one request, only one of them with `--replaces`, the station could read as the old gateway had left it, with no word.

**Cause.** The rescue never asked whether a name is contested. A settlement counted for names, but not for stations. And of two concurrent admissions, the rank chose.

**Fix.** The rescue has the same doubt as a read. A settlement that has seen both replacements gives the station to one, and the other writes under its own name (`Stations::settle`).
Of two concurrent admissions under one name, the one that replaces a gateway describes the machine. No record's validity changes.

**Test.** `a_settlement_gives_a_station_to_one_of_two_replacements`, `a_gateway_that_two_admins_admitted_at_once_replaces_whom_either_said` and `a_rescue_says_that_a_station_is_contested`. Each failed before.

**Cost.** Earlier builds go on taking such a station for contested.

**Attacked.** The script found all well. But a settlement holds only while both gateways are members. Once either is removed, the loser's files are back under the station's name, and its own name is "not found". If the winner is the one removed,
a name that both saved reads as the loser left it, with a warning of the conflict, and `admit --replaces` refused the winner.

**Still open.** `Stations::settle` looks only at members. A fix must judge each settlement by who was a member in its own past, and take the replacements of a loser along with it. That changes the format's rule for stations, in both readers,
and there was no time to do so and test it. It was not tried. `testing/known/bugs/W77_removal_undoes_the_settlement_of_a_station.py` shows it.
