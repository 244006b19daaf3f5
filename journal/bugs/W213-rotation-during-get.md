# W213: `get -r` left out a log that was rotated after it was listed

**How it showed.** In recorded seed 47104, a `get -r` exited 0 in silence with the new `level.csv` and without the renamed one, so 231 confirmed rows were missing.

**Cause.** It listed names in one snapshot of the catalog, and opened them in later ones. The name was by then another file's, and the old file's new name had never been listed.

**Fix.** A pass notes which watched file each name had. If the name opens as another file, or not at all, the node lists again. If the missed file now has another selected name, it makes another pass. After 16 such passes it fails. A read in which every name opens as it was listed does not list again.

**Not built.** To open every file at the listing would hold all their layouts in memory. To pass again at any change would never end beside a file of state that is overwritten all the time.

**Test.** `a_folder_has_the_log_that_was_rotated_after_it_was_listed` holds the command on a full pipe while the log is rotated.

**It came back twice.** In seed 48104 the card was wiped as well, so the renamed log had a new id, and a search by id missed it. In 48105 `tail` skipped such a log, since it had never had the fix.
The search by id was a second, poorer copy of `Reader::whereabouts`, by which a mirror already follows a file to its heir on another card. Both commands now ask that, through `Moves`, and the second listing is gone. `tail` reads the new name, and prints a file only once.
The tests play both commands, with and without a wipe.

At first their wiped cases read the whole earlier state, which is a right answer and tests nothing: a read by name had not brought the catalog up to date. They now list first.
That showed another fault. After a wiped card has saved its files again, `ls` took 3.2 s for 250 of them and 12.6 s for 1,000, against 0.1 s before, and as long the second time. That is one run each, of a release build on loopback. It is not mended.

**Pages and Python.** A later tester reproduced both. A page now has a [hash of the files that have moved back across its end](../clients-that-believe.md), and the next fails if that has changed. `get -r` makes another pass instead.
Python remembers the version that it listed, and raises if that one's rows are by its opening under another name of the same listing.
The tests are `a_page_fails_if_a_file_has_moved_onto_the_one_before_and_for_no_other_news`, `a_rotation_fails_the_page_that_would_miss_it_and_hides_no_version` and `test_a_log_that_is_rotated_after_a_glob_is_not_left_out_in_silence`.

**S3.** A `GET` with no `If-Match` names no listing. But on the connection that listed the key, and has not read it since, it is that client's. It gets a 409, once, if the rows have moved to a key that the listing would have had. Clients retry a 503 by themselves, and would then miss the log.
On another connection the request is byte for byte a fresh read, whose right answer is the new file. Nothing can be done there but to refuse fresh reads after every rotation.

A model that attacked this found mill2: a client with a pool of connections was refused though it had listed again, on another. So a name whose last listing, on any
connection, had its present file is not refused. The cost is that a second client's listing ends the first one's protection. The script of mill2 tests it.
