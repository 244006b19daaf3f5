# W92: deleted rows can still drop out of a name in silence (open)

**How it showed.** The watcher's developer looked for what [W90](bug-W90-deleted-rows-are-never-replaced.md)'s rule leaves out, and showed two cases on real processes.

- The warning of deleted rows ends when the logger next replaces the file that warns. Whoever did not read in between is never told.
- A gateway that has no cursor for a deleted file follows a rename onto its name, with no warning. That is after its cursors were lost, beyond 4,096 deleted logs, and for a file that is not of lines and was never seen to grow.

**Cause.** A warning rests on the number of the file that follows, and a renamed file keeps its number.

**What was weighed.** If each later file were unvouched too, every rotation would add a conflict, and S3 would refuse the logger's one file for good, since a gateway does not know what is settled.
If every rename onto an unknown name began again, each log that is rotated to a dated name would be sent twice. A fix needs a part to say that the file before it was deleted, which a label cannot yet. That was not built.

**Test.** The `W92` scripts in `testing/known/bugs`. `ls --versions` has the rows in both cases.

**A third case.** A tester who attacked W90 found that the warning also ends if its file is moved away for one look, and comes back unchanged. It is then saved again as a file whose forerunner was seen to go. That has a script too.
