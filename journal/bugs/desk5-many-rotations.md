# desk5: a follower lost rows when over 64 files rotated

**Who found it.** A model that attacked the first fixes.

**How it showed.** Eighty logs were rotated together, and the late rows of the first were never printed.

**Cause.** A bookmark kept 64 moves, and a part under a name that was not followed counted only if its move was among them.

**Fix.** The moves are now only a cache. A bookmark says whether it has dropped one, and if so a file with no note is looked up in its log. The answer is noted, so that happens once for a file. A move whose earlier part has not arrived is not dropped.

**Test.** `a_file_is_followed_though_its_bookmark_has_dropped_its_move`, which restarts the follower at each step, and the script.

**Cost.** Once a station has had 64 moves, each growing file that is not followed costs one walk back to its start.
