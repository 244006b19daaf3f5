# wire6: case mattered in patterns beyond ASCII

**How it showed.** A model that tested real files found it. `watch-ignore = ["privé"]` did not cover the folder `PRIVÉ`.

**Cause.** The matcher folded only ASCII.

**Fix.** Both sides are put in lower case by Unicode's rules.

**Cost.** None.

**Test.** `a_setting_takes_the_patterns_that_a_listing_does_and_those_that_people_type`.
