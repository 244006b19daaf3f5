# pool2: a power cut beside a spare that has never run stops a mesh

**Who found it.** A model that attacked the later fixes, on real processes. It is a regression from [gauge8](gauge8-spare-holds-back-a-safer-list.md).

**How it showed.** A mesh of three admitted two more, and one started. Two archives were then restarted. With all four up, `get` exited 3 and no gateway drained. One restart did the same if the newcomer was off again.

**Cause.** `is_safer` in `propose` hands over to the list of five, since that can spare one for writes while all are sure. But with fewer than three sure, its reads need all five. The list of three came through any number of restarts. So gauge8's fix brings the stall of H76 to a mesh in which nothing has died.

**Fix.** gauge8's fix was undone, so that bug is open again. It takes a death, and stops confirmations but not reads.

**Test.** Its script in `testing/known/settled`, which failed before that.
