# W92: deleted rows could still drop out of a name in silence

**How it showed.** The watcher's developer looked for what [W90](W90-deleted-rows-are-never-replaced.md)'s rule left out, and showed two cases on real processes. A tester who attacked W90 found the third.

- The warning of deleted rows ended when the logger next replaced the file that warned. Whoever did not read in between was never told.
- A gateway that had lost its cursors followed a rename onto a deleted file's name, with no warning.
- The warning ended if its file was moved away for one look.

**Cause.** What is true of a name was kept in the number of a file. So it went when that file did, and a file that came to the name by a rename could not say it.
[W86](W86-rotated-onto-a-deleted-name.md), [W91](W91-rotation-ends-a-warning.md), [W96](W96-rotated-before-it-is-saved.md) and [W97](W97-rotation-during-a-stop.md) had the same cause.

**Fix.** A part can say that it is a *takeover*: its file may have taken this name from deleted rows (`watch/takeover.rs`). A gateway that deletes says so for each file that comes to a name, unless it knows that the last one had no such rows.
The catalog has an index of takeovers, and a read judges the version before each, however many have followed. So the gateway need remember nothing once one is replicated, and only `settle` ends the warning.
A reader says nothing if the rows went on under another name, or the file that took over had them all.

A renamed file now always keeps its number. That deletes its second sending, the number that was one more, and the order in which a scan had to take up files.

**What was weighed.** If each later file were unvouched, every rotation would add a conflict. If each named the deleted one, a lost cursor would end the warning. If the deleted file said so in a last part, each deletion would cost an object,
and could make an old file the latest. If the rows were given a name of their own, the dataset would have names that no logger wrote.

**Test.** `the_warning_of_deleted_rows_outlasts_whatever_the_logger_does_until_it_is_settled` and `a_gateway_that_has_lost_its_cursors_hides_no_deleted_rows...` fail without the fix.
The histories now end by checking that each deleted log is read under some name, or named by a warning. With `--deleting` every gateway in them deletes, and its logger pauses often.

**Tests that changed.** Four tests of the tracker asked for an unvouched number on a renamed file, and now ask for a takeover. One of them also asks that the file's own deleted rows go with it, where it had asked for a warning of them.
The histories allow a warning of lost rows where another process than the one that saved them has taken the name over. They no longer ask an empty part to be free of the doubt of an earlier join.

**Cost.** About 12 bytes in the label of each such part. A laptop with an earlier build ignores them ([W136](W136-takeover-and-earlier-laptops.md)). Catalogs are made again once.
A read or a listing makes a few lookups for each takeover of its name. S3 refuses the name until an admin settles the warning, and under `--watch-delete` that now holds after a new card too.

**What cannot be told.** A short file that was written in one go, deleted, and then overwritten leaves the same whether it had a logger's state or a few rows. S3 must not refuse a file of state for good, so that warns only for one more content, as before.
So does a file of any length that the logger has been seen to overwrite, and never to add to.
If the gateway's card destroys every part of a takeover before it is sent, and the file is replaced before it is saved again, there is only the alert `saved_lost`.

**Attacked.** A tester tried overwritten logs, rotations to dated names and onto deleted ones, and files of state, on real processes, also with folders of two earlier builds that were upgraded in use. No deleted log dropped out in silence,
and the Python reader agreed with `get`, as `tools/reader/tests/test_watched.py` now checks. A file of state warns until it is settled once, if it is over 4 kB, or the gateway has no cursor for it: on a new card,
after an upgrade from `313f794` that found it deleted, or after a restart between the logger's removing it and writing it. A laptop with an earlier build passed over a takeover with no warning, which is W136.
The tester also read the tests that changed. The four of the tracker now ask for the kind of takeover too. The histories allow such a warning only if the taker is not known to follow a later version, and an empty part only the mark with which the deleted files ended.
