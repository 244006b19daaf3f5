# H122: a replacement after a gap was told as lost rows

**How it showed.** A tester of the recorded check found it, in history 990293 of `testing/together`, and then with a script. A gateway was removed in the midst of a backlog, so the newest rows of its log had arrived, and some before them had not.
Its replacement watched the same file, which had every row. Reads gave the right bytes, but said that the file lacked rows that it had had. `313f794` gives no such warning.

**Cause.** To see whether the new file goes on from the old, a read compares the old one's last megabyte (`reader/src/repeats.rs`). If that had a gap, nothing was compared, and the warning of [W03](W03-rows-that-drop-out.md) stayed.

**Fix.** A read compares what follows the gap, and then the last rows before it in the same way (`has_last_rows_of`). Comparing only what follows would be simpler, but that can be one short row, and the new file could
have lost the rows before the gap in silence. FORMAT.md has the rule. The Python reader compares every part that arrived, as it compares all of a file that has no gap.

**Test.** `a_file_that_has_all_that_arrived_of_one_with_gaps_is_not_said_to_lack_rows` got the warning without the fix. It also requires the warning if any stretch differs. The tester's script finds all well. The Python reader's rule is tested alone, in `test_parts.py`.

**Cost.** Up to a megabyte more is fetched for each gap. No stored byte changes.

**What cannot be told.** The warning stays if no bytes follow the last gap, since nothing then shows that the new file has the rows that the old one ended with. So it does beyond 64 gaps.

**Attacked.** Of six replacements after a gap, the whole file was silent, and so was one that differed only inside the gap. One that differed before or after the gap, was shorter, or had dropped its first rows warned.
