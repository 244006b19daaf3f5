# W193: a watched file's unended last line overtook a later `put` of its name

**How it showed.** A tester of the clients found it. A watched `offsets.txt` had no final newline. Its name was then saved with `put --wait`, and read as that. After a restart it read as the older file again, which nobody had touched,
with no warning. That happened ten times in ten. With a final newline the `put` stayed.

**Cause.** Versions are in the order of their saving. The watcher holds back a line that has no ending until the file is finished, or a restart finds it so (`end_of_piece`). Its part was then later than the `put`.

**Fix.** Never to save that line would lose it, and no watcher runs beside a `put` on a stopped node. So `note_taken`, which `put` and S3 call, saves the whole file first, as a version of its own, if that line is all that the watcher has left.
Once the copy is durable it leaves a note with a digest of the file's bytes and time, which the cursor keeps. The watcher saves nothing of a file that still has that digest.
If the file is written, touched or renamed, or its own parts are lost, it goes on as before, with the line.

A warning was considered first: the late part could be a takeover. But readers take only a part for rows that have dropped out, so that needed a new rule in both readers, and would still have given the older bytes.

**Cost.** Such a `put` sends the watched file once more, whole, and waits for it to be saved. `ls --versions` lists the copy. Under `--watch-delete` the file stays until it is next written.
The copy is like anything that is `put`: if it rots unsent, `saved_lost` is raised, and the line is only in the folder until the file is touched. A cursor gains a trailing field.

**What it leaves.** The `put` does not wait for a scan. So what no scan has found yet, or one is saving at that moment, is still saved after it, as whole rows are.

**Tests.** `an_unended_line_is_saved_before_a_put_of_its_name_and_never_after_it` and `an_unended_line_leaves_its_name_to_an_upload_until_its_file_is_touched`, in `crates/cli/tests/answers/watching.rs`.
