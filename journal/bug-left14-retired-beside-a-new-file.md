# left14: a gateway is retired beside a file that was saved since its last visit

**Who found it.** A model that compared the known issues with what each fix had left. It is the rest of [tide12](bug-tide12-retired-beside-unsent-files.md).

**How it showed.** `remove --not-stolen` exited 0. The gateway then tried to sync, and `get -r` still said nothing of its held-back file.

**Cause.** Nobody has been told of the file, and archives take no report from a removed gateway.

**Not fixed.** The removal cannot know. But the gateway could tell of its backlog when it hears of its retirement.

**Test.** Its script in `testing/known/bugs`, which is expected to fail.
