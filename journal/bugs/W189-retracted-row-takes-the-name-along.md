# W189: retracting a rotated log's last row made its name read as the rotation before

**How it showed.** A tester of the clients found it, with no fault, four times in four. A logger wrote a last row and rotated its log between two looks, and an admin retracted that row.
`level.csv.1` then read as the rotation before, with no warning. With no earlier file of that name, `get` failed and S3 gave 404. The log's good rows were under no name.

**Cause.** A gateway tells of a new name by an empty part, unless it has rows to save just then. So that row was the file's only part under its new name, and readers passed over it to the next object of that name.

**Fix.** If a retracted part gave its file its name, the file's last rows that are shown stand in its place (`crates/reader/src/renamed.rs`). The name reads as the log without that row, and warns of retracted parts, as if the row had been saved
a look sooner. That version has the id of those last rows, and `ls --versions` and `--version` know it. A retracted empty part, or a whole file, still takes the name along. [FORMAT.md](../../docs/FORMAT.md) and the second reader have the rule.

**Not mended.** Nothing stands in while the rows just before the retracted one are missing or suspect. The name then reads as it did before this fix.

**Test.** `retracting_the_row_that_came_with_a_files_new_name_leaves_it_its_other_rows` read the earlier file without the fix. So did the second reader's `test_a_file_keeps_its_new_name_though_the_row_that_came_with_that_is_retracted`.
The tester's script now finds all well.

**Attacked.** A tester of fixes found that, if the gateway was stopped across the rotation, the retraction made the live log warn that it had lost rows. That is [H133](H133-retraction-after-a-rotation-is-a-false-conflict.md), and is open.

That tester also renamed a log, gave its name to another file, and renamed it back with a new row. Retracting that row made the name read as the other file, with no warning, since the search stopped at the log's older rows under the same name.
It now stops there only if it has passed no part of another name, and `ls --versions` lists those rows once. `retracting_the_row_that_came_with_a_files_old_name_leaves_it_that_name` read the other file without this.
The second reader has that rule, with no test of its own. Another tester compared 288 retractions with the build before it, and found no new wrong bytes.

**Cost.** A read that passes over a retracted part looks back through that file's last parts. No bytes of the format change.
