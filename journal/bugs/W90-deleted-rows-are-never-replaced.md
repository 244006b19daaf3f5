# W90: three more ways for deleted rows to drop out of a name in silence

**How it showed.** Under `--watch-delete`, 1,000 replicated rows were in no file of `get -r`, and nothing warned. That was so if a file whose join was in doubt was compressed and emptied;
if a continued log was rotated, compressed later, and the next was renamed onto its name; and if a file that was written in one go was deleted, and another renamed onto it.
The pages of [W69](W69-rotation-by-copy.md) and [W86](W86-rotated-onto-a-deleted-name.md) had admitted these, and the watcher's developer showed each on real processes.

**Cause.** Those fixes and [W68](W68-one-failed-look.md)'s each guessed, by a test of its own, whether the logger had meant to replace the rows. But the watcher had deleted them, so it cannot have.

**Fix.** One rule takes the place of the three (`Matcher::leaves_deleted_rows`): a file that takes a name from deleted rows, which no rename has taken along, begins there unvouched.
A cursor is kept for as long as its name reads as such rows, even if the logger has taken its file away. So a file of 4 kB or more that was only away for a look now goes on as itself.

**Test.** The three `deleted_rows_are_warned_of_...`, `deleted_rows_go_along_with_a_rotation...` and `a_long_file_that_was_away_for_a_look...` each failed without the fix.

**Tests that changed.** Two had asserted the silence, and now assert the warning: `a_file_renamed_onto_the_name_of_a_later_and_deleted_one_is_the_latest`, and `a_file_that_is_slowly_overwritten...` at the third content alone.
The histories' model called the warning of seed 13178 a false alarm. It is true: the watcher deleted `a.csv`, the file that continued it was renamed to `b.csv`, and the logger then deleted that.
The model had noted the deletion only under the first name. It now also allows a warning of a version that has deleted rows, or whose name has had such rows since (seed 661, where those are not yet published).

**Cost.** A file of state that was deleted once warns for one more of its contents, and S3 refuses it for that long: it leaves the same as a log that is copied elsewhere and emptied.
A file that is renamed onto any deleted file of rows is sent a second time, and warns. A cursor gains a last field.

**What was left** is [W92](W92-deleted-rows-that-are-still-silent.md), whose rule has taken this one's place. No file is sent a second time now.

**Attacked.** A tester played 24 random histories of appends, deletions, rotations, copies, kills and stops on real processes, and reran three of the scripts that showed the bug, which now pass.
That and reading found [W96](W96-rotated-before-it-is-saved.md), [W97](W97-rotation-during-a-stop.md) and a third case of W92. In one more history, deleted rows went unnamed by a read that gave its most, three warnings.
Another left rows unnamed by a read that warned of others. That may be the same limit, but it did not repeat when it was looked into.

The tester also read the changed tests. Both of the watcher's still assert one exact answer. Their silence was right for the loggers that they had in mind, but the watcher cannot tell those from one that loses rows.
The model's new excuse loosens only its check for false alarms, and is narrower than the one that it had for a deleted file's first name. The two seeds were not replayed.
