# W133: a killed `put` overtook the next one of the same name

**How it showed.** A tester who attacked the operator's tools killed a `put` of 30 MB once it had sent its last byte, and then saved the name again. That was confirmed,
but `get` gave the killed command's version with no warning, ten times in ten. If the first command was left to finish, the second won each time.

**Cause.** Versions are in the order in which they are queued for the disk. The node finished the large object after its command had gone, and the small one passed it meanwhile.

**Fix.** The node queues an object only if its command is still there, and asks that under the queue's lock (`Saver::queue_unless`). So whatever begins after a command has gone comes after all that it saved.

**Test.** `a_killed_put_saves_nothing_later_since_that_could_overtake_the_next` found the killed command's object without the fix. The first case now gives the later version, ten times in ten.
An S3 client that closed its connection after its last byte had nothing saved, seven times in seven, even before the fix. But S3 had the same bug in two other ways ([W185](W185-abandoned-upload-overtakes-the-next.md)).

**Cost.** One system call for each object of a `put`. A killed `put` saves less of what it has printed no line for.

**On Windows** the node could not ask that at first. It now asks the system for the state of its pipe. `a_pipe_tells_that_its_caller_has_gone_before_all_is_read` passes under wine, and failed without that. Windows itself and macOS were not tried.

**Attacked.** A tester ran `put` in twelve ways, with and without a running node: from pipes, through `timeout`, and with its output closed, full or cut short. Each that exited 0 had saved its object, and one that `timeout` ended in mid-stream saved nothing.
One whose output was cut short failed without a word, which is [W138](W138-put-stops-without-a-word.md).
