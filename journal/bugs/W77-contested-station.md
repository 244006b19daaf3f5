# W77: a station that two admins gave away at once misled in three ways

**How it showed.** A tester of the operator's commands found it. With two replacements for one gateway, `recover read gauge/` wrote nothing and exited 0, and the `keep` that `get` advises settled nothing.
And if both admins admitted one request, only one of them with `--replaces`, the station could read as the old gateway had left it, with no word.

**Cause.** The rescue never asked whether a name is contested. A settlement counted for names, but not for stations. And of two concurrent admissions, the rank chose.

**Fix.** The rescue has the same doubt as a read. A settlement that has seen both replacements gives the station to one, and the other writes under its own name.
Of two concurrent admissions under one name, the one that replaces a gateway describes the machine. No record's validity changes.

**Test.** `a_settlement_gives_a_station_to_one_of_two_replacements`, `a_gateway_that_two_admins_admitted_at_once_replaces_whom_either_said` and `a_rescue_says_that_a_station_is_contested`. Each failed before.

**Cost.** Earlier builds go on taking such a station for contested.

**Attacked.** The script found all well. But a settlement holds only while both gateways are members. Once either is removed, the loser's files are back under the station's name, and its own name is "not found". If the winner is the one removed,
a name that both saved reads as the loser left it, with a warning of the conflict, and `admit --replaces` refused the winner.

**Second fix.** The rule worked the losers out from who is a member today. A settlement now says whom it *parts* from a station, so no later removal changes that, and a loser's replacements go along with it.
A parting holds unless a settlement that it has not seen names the loser, so two opposed ones leave the station contested. `keep` gives the station back to a loser along with one of that station's names, but not with any other name.
`--keep-deeds` signs the partings again, and the plan lists them. Judging each settlement by the members in its own past was the other choice. But one that is signed again has another past, and a thief could make each load check thousands of gateways in thousands of pasts.

**Test.** `a_station_stays_settled_whoever_is_removed_and_replaced`, `the_loser_of_a_station_gets_it_back_with_its_name_but_not_with_another` and `a_stations_settlement_ends_with_its_author_unless_its_deeds_are_kept` each failed before.
Six new vectors hold the Python reader to the same rule.

**Cost.** A settlement gains a field, which earlier builds ignore, and `keep` signs one more record. A station that was settled by a build with only the first fix is contested again, as it is for `bdbcb7d`, until `keep` is run once more.
`keep` cannot give a station to a gateway whose own predecessor is a member again: remove that one.

**Attacked again.** The script found all well. A tester played 30 random histories of three admins, some offline, with replacements, removals, `keep`, `--keep-deeds` and restatements. The admins always agreed, and `recover read` and the Python reader wrote the same files.
A laptop of an earlier build took every record, though it showed other stations in three. One history showed [W134](W134-loser-takes-the-stations-name.md).
