# lock7: a follower leaves out a compressed log that begins as another does

Status: replaced by [Following by the table](../following-by-the-table.md)

**Found by** a model that attacked the readers' newest fixes. It is a hole in the fix of hub5.

**How it showed.** Yesterday's dry morning was left out, since today's undated log had the same rows so far. So was a second gauge's dry log.

**Cause.** Any 256 bytes that were all of another file passed for a repeat.

**Partly fixed.** A stretch must now have a date, or be all of the compressed file. A second gauge's log that only begins the first's has the same bytes and labels as a backup, so that is still left out, with a warning. Printing it would bring back mill1.

**Test.** Its script in `testing/known/bugs`.
