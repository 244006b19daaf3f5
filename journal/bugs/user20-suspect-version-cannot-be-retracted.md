# user20: the handbook's step for a thief's rows never ended

**How it showed.** A model that tested the handbook found it. `ls --versions` gave one id for several suspect saves. Retracting it left the others, and no version showed them.

**Cause.** The id stood for the last save alone, and suspect and retracted parts shared one tip.

**Fix.** The id of a suspect version takes all the suspect parts that lead to it, and so does its undoing. Suspect parts that are not retracted always end a version.

**Cost.** To hide only the last save of a suspect version, vouch for the rest first.

**Test.** `a_suspect_log_stops_listings_beside_its_replacements_until_its_one_version_is_retracted`.
