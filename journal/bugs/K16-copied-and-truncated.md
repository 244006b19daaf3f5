# K16: a follower repeated a log that was copied and truncated

**Who found it.** A model that turned the known limits into scripts.

**How it showed.** All the log's rows came twice if a look fell between the two steps.

**Cause.** The copy arrives before the part that says that the log was merged into it.

**Fix.** See [rows that are carried over](../carried-rows.md).

**Test.** The script, and `every_client_gives_the_same_rows`.

**Cost.** What looks like a copy waits for the next news of either file, or 75 s.
