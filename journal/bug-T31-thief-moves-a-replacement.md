# T31: a thief took a replacement gateway out of its station

**How it showed.** A tester who attacked the fix of [T29](bug-T29-swapped-names.md) had the thief keep a gateway's name, and change its `--replaces`. After `remove` and `keep --admitted-by`, no alert stood,
and the station read as its first gateway had left it. With two replacements swapped, each station gave the other's data. It took only the real programs, and an older backup of the stolen laptop.

**Cause.** Only the gateway's own name was contested, and `keep` admitted it again as the thief had described it.

**Fix.** Such a gateway is passed over as one with several names is, and is kept or readmitted only as `STATION/NAME`. Until then, a read under a station that it may belong to, and does not write to, exits 3. No format changes.

**Test.** `gateways_whose_stations_a_thief_has_changed_are_kept_only_at_the_stations_that_an_admin_gives` read the wrong station's data without the fix.

**Cost.** If two admins admit one request at once, only one of them with `--replaces`, `keep` now has to be told the station. A thief can stop the reads of a station that has had a replacement, as it can contest a name, until the gateways in question are kept.

**Still open.** The thief can do the same to a replacement that has since been removed, which takes its successors along. No alert stands. A removed key cannot be admitted again, so no admin could end a doubt about it.
The cure is a settlement that says whom a gateway replaces, which changes the format, and was not tried. A script in `testing/known` shows it.
Before a member is kept, a listing of the whole mesh and the Python reader also give the station as the thief left it, while `contested_name` stands.
