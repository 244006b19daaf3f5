# W96: a file that is rotated before it is saved takes the warning of deleted bytes away (open)

**How it showed.** A tester who attacked [W90](bug-W90-deleted-rows-are-never-replaced.md)'s fix found it, on real processes. Under `--watch-delete`, a growing `level.bin` was deleted. The logger made it again,
added to it without a pause, and renamed it before it had held still. The next `level.bin` then took the name. The first file's bytes were in no file of `get -r`, and no read had ever warned. A build from before W90 does the same.

**Cause,** by reading. The second file displaces the deleted one's cursor as soon as it is seen (`Matcher::retire_lost`), but nothing of it is saved under that name. So its unvouched number speaks of the name that it was rotated to,
and the third file is vouched for, since the second was seen to go.

**Fix.** None was tried, for lack of time. The deleted file's cursor could stay until something else is saved under its name.

**Test.** The `W96` script in `testing/known/bugs`. It is marked as a race, since a pause of its logger would let the second file be saved.
