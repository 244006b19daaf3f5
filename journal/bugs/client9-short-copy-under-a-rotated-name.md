# client9: `get -r` left a short copy under a rotated name

**How it showed.** A model that tested the clients found it. `level.csv.1` had 6 of its 288 rows.

**Cause.** A copy that was in the way was renamed out of the pattern, and nothing fetched that name.

**Fix.** The same pass makes it whole. Later passes do not keep it current, since it was not asked for.

**Test.** `a_copy_that_any_laptop_made_follows_its_file_out_of_the_pattern_and_is_made_whole`.
