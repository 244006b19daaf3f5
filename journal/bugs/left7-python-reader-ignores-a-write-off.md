# left7: the Python reader ignores the write-off of an abandoned backlog

**Who found it.** A model that compared the known issues with what each fix had left. It is the rest of [yard6](yard6-rescue-after-a-write-off.md).

**How it showed.** It exited 3 on three sound archives, where `recover read` exited 0.

**Cause.** `dataset.py` heeds no write-off of a backlog that a removed gateway left.

**Fix.** It only warns of a gap, or of what was overtaken, if that is written off. FORMAT.md now says which id stands for the latter.

**Test.** Its script in `testing/known/settled`.

**Cost.** None.
