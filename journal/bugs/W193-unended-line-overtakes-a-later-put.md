# W193: a watched file's unended last line overtakes a later `put` of its name

**Open.** Its script is `testing/known/bugs/W193_unended_line_overtakes_a_later_put.py`.

**How it showed.** A tester of the clients found it. A watched `offsets.txt` had no final newline. Its name was then saved with `put --wait`, and read as that. After a restart it read as the older file again, which nobody had touched,
with no warning. That happens ten times in ten. With a final newline the `put` stays.

**Cause.** Versions are in the order of their saving. The watcher holds back a line that has no ending until the file is finished, or a restart finds it so (`end_of_piece`). Its part is then later than the `put`.

**Why it is open.** The one fix that was built did more harm, as told below. Never to save that line would lose it. So a `put`, or an upload through S3, would have to wait until the watcher had saved all that it holds back under that name,
and no watcher runs beside a `put` on a stopped node.

**Meanwhile.** Correct a watched file in its folder, and not with `put`. Nothing is lost: `ls --versions` lists both, and the same `put` again then stays the latest.

**A fix that was undone.** `put` and S3 first saved such a file whole, as a version of its own, and left the watcher a note to leave it alone until it was next written (`b264f599`). That passed its tests, and no `put` was overtaken in 231.
But a tester found that it brought two silent wrong answers. If the `put` then failed or was retracted, the copy was the latest version. It lacked the rows that `--watch-delete` had deleted, and it ended a warning of lost rows.
It also aborted a multipart completion whose client had gone, and a small `put` failed if the copy did not fit on the card. Those are worse than this bug.
