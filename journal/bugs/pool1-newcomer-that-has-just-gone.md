# pool1: trying out two newcomers stops a mesh of three

**Who found it.** A model that attacked the later fixes, on real processes. It is a regression from [gauge8](gauge8-spare-holds-back-a-safer-list.md).

**How it showed.** A mesh of three admitted three more. One was started and stopped, and two seconds later the next was started. In about half of the tries `get` then exited 3 and no gateway drained, though the first three had never stopped. It was the same 80 seconds later, and a plain `remove` of the third newcomer was refused.

**Cause.** The stopped newcomer still counted as in reach, so `is_safer` in `propose` had the list of six proposed, though its reads could spare none. Three archives were sure, where it needs four. gauge8's page says that a list of three has no such race, since all three must vote. But a newcomer does not vote.

**Fix.** gauge8's fix was undone, so that bug is open again. It takes a death, and stops confirmations but not reads.

**Test.** Its script in `testing/known/settled`, which failed before that.
