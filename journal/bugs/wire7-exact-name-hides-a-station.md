# wire7: `tail '*/level'` left out a station

**How it showed.** A model that tested the connectors found it. Another station had a file of just that name.

**Cause.** It listed only if no station had the whole name.

**Fix.** It lists each station that lacks it, which costs a roll call for each.

**Test.** `a_whole_name_at_one_station_is_still_the_start_of_names_at_another`.
