# T29: a thief's names for gateways outlasted its removal, in silence

**How it showed.** The simulator's search for thefts found it, in one of 60,000 fresh seeds (`--theft` 83004462). The stolen laptop had admitted the gateways. The thief admitted one of them again, on an earlier past and under another name,
and then removed the stolen laptop itself. After the honest removal and a restatement, that gateway had the thief's name, and nothing was contested. A developer then swapped the names of two gateways in the same way, so that a read of one station would give the other's data.

**Cause.** The thief's own removal had not seen the true admissions, and so voided them. A void admission was no rival to a valid one. And where both names were contested, `keep` and `readmit` chose the admission of higher rank, which is a thief's to choose.

**Fix.** A gateway signs for no name, so the roster cannot tell which of a former admin's admissions is true. Unless an admin in office stands behind a gateway's description, a void admission now contests it too (`rivals`).
Such a gateway is admitted again only under the name that the operator calls it by (`Roster::give_name`). `keep --admitted-by`, `readmit --all` and the settlements that come with a removal pass it over.

**Test.** `a_thief_cannot_swap_in_silence_the_names_of_gateways_that_the_stolen_laptop_had_admitted` and `gateways_whose_names_a_thief_has_swapped_are_kept_only_under_the_names_that_an_admin_gives` both failed before.
Every run plays the seed. The simulator's operator now calls such a gateway by its true name. A new vector holds the Python reader to the rule.

**Cost.** A thief can have the names of such gateways contested even after its removal, until they are kept. It could already do that by voiding all of their admissions. Each then takes its own word in a `keep`.
Earlier builds go on reading under the thief's names until then.

**Attacked.** In 30 random histories of honest admins, with repeated admissions and replacements, no restatement and no admin's removal with `--keep-deeds` changed a gateway's name or station. None of them admitted one key under two names.
A thief could still change a gateway's station: [T31](T31-thief-moves-a-replacement.md).
