# wire21: a long `put` hid a watched log

**How it showed.** A model that tested files as loggers really write them found it. A `put --tar -` that had begun before the logger made the file saved over it, and the log's rows left the listing.

**Cause.** `put` learns only at its start which names are watched. The hiding was [gate5's](gate5-put-and-log-hide-each-other.md).

**Fix.** The log stays listed aside. `put` now also reads the watched names again as it goes, at least each second, and asks both before and after each file. The script tests that.

**Test.** `a_put_and_a_watched_file_hide_each_other_only_if_one_is_the_start_of_the_other`.
