# W96: a file that is rotated before it is saved takes the warning of deleted bytes away

**How it showed.** A tester who attacked [W90](W90-deleted-rows-are-never-replaced.md)'s fix found it, on real processes. Under `--watch-delete`, a growing `level.bin` was deleted. The logger made it again,
added to it without a pause, and renamed it before it had held still. The next `level.bin` then took the name. The first file's bytes were in no file of `get -r`, and no read had ever warned. A build from before W90 does the same.

**Cause.** The second file displaced the deleted one's cursor as soon as it was seen, but nothing of it was saved under that name. The third file was then vouched for, since the second was seen to go.
The warning of a power cut could be lost in the same way.

**Fix.** A file that goes before it has told of its doubt leaves that to the next of its name (`hides_rows`, in `watch/matching.rs`). [W92](W92-deleted-rows-that-are-still-silent.md) has the rest, and the cost.

**Test.** `a_file_that_is_rotated_or_replaced_before_it_is_saved_leaves_its_warning_to_the_next` fails without the fix.

**Attacked.** A tester read the fix, and played 4,000 histories with `--deleting --many-cursors=1`. No deleted log dropped out in silence. See also [W92](W92-deleted-rows-that-are-still-silent.md).
