# H122: a replacement after a gap is told as lost rows

**This bug is open.**

**How it showed.** A tester of the recorded check found it, in history 990293 of `testing/together`, and then with a script. A gateway was removed in the midst of a backlog, so the newest rows of its log had arrived, and some before them had not.
Its replacement watched the same file, which had every row. Reads gave the right bytes, but said that the file lacked rows that it had had. `313f794` gives no such warning.

**Cause,** by reading. To see whether the new file goes on from the old, a read compares the old one's last megabyte (`reader/src/repeats.rs`). If that has a gap, nothing can be compared, and the warning of [W03](bug-W03-rows-that-drop-out.md) stays.

**Why it is not fixed.** Comparing only what follows the last gap would probably do. That changes a rule of FORMAT.md, and has not been tried.

**Meanwhile** an admin ends the warning with `settle`.

**Test.** Its script in `testing/known`.
