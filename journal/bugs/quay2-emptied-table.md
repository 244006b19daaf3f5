# quay2: a table of readings that was emptied left the listing

Status: replaced by [the four rules](../four-rules.md)

**Who found it.** A model that tested the newest fixes.

**How it showed.** Beside a rating curve, a second table of readings, or one row that was kept, 1,200 rows of 3,600 were listed, in silence.

**Cause.** Any long table that went on outweighed one that had gone.

**Fix.** No other table makes up for a long one that grew and has lost most of its rows. The database then stays listed. If that table was never seen to grow, the name warns, unless another table grows beside it.

**Test.** Its script in `testing/known/settled`.

**Cost.** A queue that grows past 4 kB over several snapshots, and is then emptied, has its database listed once more. It has the same bytes as readings. A purge of under half a table is still taken for a commit like any other.
