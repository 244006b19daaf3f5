# T31: a thief took a replacement gateway out of its station

**How it showed.** A tester who attacked the fix of [T29](T29-swapped-names.md) had the thief keep a gateway's name, and change its `--replaces`. After `remove` and `keep --admitted-by`, no alert stood,
and the station read as its first gateway had left it. With two replacements swapped, each station gave the other's data. It took only the real programs, and an older backup of the stolen laptop.

**Cause.** Only the gateway's own name was contested, and `keep` admitted it again as the thief had described it.

**Fix.** Such a gateway is passed over as one with several names is, and is kept or readmitted only as `STATION/NAME`. Until then, a read under a station that it may belong to, and does not write to, exits 3. No format changes.

**Test.** `gateways_whose_stations_a_thief_has_changed_are_kept_only_at_the_stations_that_an_admin_gives` read the wrong station's data without the fix.

**Cost.** If two admins admit one request at once, only one of them with `--replaces`, `keep` now has to be told the station. A thief can stop the reads of a station that has had a replacement, as it can contest a name, until the gateways in question are kept.

## A replacement that has been removed

**How it showed.** The same tester had the thief do it to a replacement that had since been removed, which took its successors along. No alert stood. And before a member was kept, a listing of the whole mesh and the
Python reader gave the station as the thief had left it.

**Cause.** Only members were in question, since a removed key cannot be admitted again, and so no admin could have ended a doubt about one.

**Fix.** A settlement can now *choose* the true admission of a removed machine, and `keep STATION/NAME` signs that (`roster/choices.rs`). Until then each station that the admissions ask for is in doubt, for reads, listings of any width, rescues and the
Python reader, and `contested_name` stands. A station that the gateway writes to is in doubt too, unless an admin in office stands behind that. Going by what the admin who removed the gateway had seen was the other choice. But that may have been the stolen laptop too.

A developer found five more ways by reading, and the same rule covers the first four:

- The thief admits the gateway once more, having seen both admissions, and so has "chosen". That now counts only while its author is an admin.
- An old settlement that only names the gateway hid every rival, even a later one.
- The thief renames a station's first gateway, whose name a member has taken over, or has a stolen gateway's key ask to be an archive.
- With no thief: the admin that had kept a gateway at its station leaves, and another admin's plain admission prevails.
- The thief repeats a replacement's admission on so short a past that it ranks before the gateway that it replaces. A replacement now waits for its predecessor.

**Test.** `a_thief_cannot_take_a_removed_replacement_out_of_its_station_in_silence` read the old version without the fix. `a_station_is_in_doubt_until_an_admin_says_where_a_removed_replacement_belongs` and the four after it came with the rule.
Seven vectors hold the Python reader to the descriptions. The script now finds a refusal.

**Cost.** A settlement gains a field, which earlier builds ignore, so they go on reading as the thief left it. A thief can put a station in doubt with keys of its own, and each then takes a word in a `keep`, even after it has been removed: nothing else tells it from an honest one.
A doubt returns when the admin that ended it is removed. `--keep-deeds` prevents that only if the gateway had been removed before it was kept.

**Attacked.** A tester reran the script, also with archives of `313f794`, which pass a choice on, and with a restatement after it. The Python reader warned, and then read the right version. A laptop of `313f794` read the old one throughout.
20,000 random rosters, with a thief's admissions, removals, settlements and choices before and after a removal or a restatement, showed [T32](T32-thief-takes-a-removed-gateways-name.md), [T33](T33-keep-chooses-the-thiefs-admission.md) and one more way.
Behind a restatement, the thief admits a removed replacement under another name, with the true `--replaces`. That admission joins no station, and yet both ask for the same, so the real programs gave the old version with no alert.
Such a station is now in doubt too: `a_station_is_in_doubt_if_a_thief_renames_a_removed_replacement_behind_a_restatement` failed without that.
In six of those rosters a station still lacks a gateway while its reads do not say so. Each has a void, unaccounted or contested machine, for which an alert stands.
