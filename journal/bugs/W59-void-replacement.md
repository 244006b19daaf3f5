# W59: a void replacement left its station, and the old gateway's versions were read with no word

**How it showed.** A tester of the operator's commands found it. One admin admitted a replacement, which saved with `--wait`. Another removed that admin before hearing of it.
The station's names then read as the old gateway's versions, with exit 0, and those that only the replacement had saved were "not found".

**Cause.** `roster/stations.rs` left out a successor whose admission was void, so its objects were filed under another prefix, and no read saw a suspect version.

**Fix.** It stays at its station, where its versions are suspect, and reads say so. Since it may be a thief's, it takes no name from the gateway before it, holds up no other replacement,
and `remove` trusts nothing of it unasked. It is still left out if a restatement had seen its key admitted as another machine, or a thief could move that one's history. No record's validity changes.

**Test.** `a_replacement_that_has_become_void_is_still_a_later_version_at_its_station` gave the older bytes with no warning before. `a_void_replacement_takes_no_name_and_holds_up_no_other` guards against the thief.

**Cost.** A thief's void replacement causes warnings at a station that has no honest one. What an admin had already trusted of a void replacement now reads under its station.

**Attacked.** A tester tried two void replacements in a row, one made void by a restatement, restatements afterwards, `vouch`, and an honest replacement after the void one. Each read was right, or warned of the suspect version.
