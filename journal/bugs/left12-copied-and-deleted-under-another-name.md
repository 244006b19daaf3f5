# left12: a log that is copied and deleted is listed twice

Status: replaced by [the four rules](../four-rules.md)

**Who found it.** A model that compared the known issues with what each fix had left. It is the rest of [rows5](rows5-copied-and-deleted.md).

**How it showed.** `get -r` gave 576 rows for 288, with a warning.

**Cause.** A copy with another name and another time looks just like [another gauge's equal table](weir8-log-vanishes-into-a-twin.md).

**Not fixed.** Merging them hid a log before. The warning and S3's refusal are safe, but last until an admin runs `settle`.

**Test.** Its script in `testing/known/bugs`, which is expected to fail.

## Why no fix is safe

A log grows, a second file comes whole with the same bytes, and the log is deleted. That is `cp` and `rm`. It is also a dry day on which another gauge's table is read out, and the first gauge's log is cleared away. Names, bytes, inodes and times can be the same in both. Listing one file is wrong for the second history, and hides its rows in silence, which was [weir8](weir8-log-vanishes-into-a-twin.md). So both are listed, with a warning that one `settle` ends.
