# H93: a sector that hangs in a set-aside log stops every start

**How it showed.** A tester who attacked the fix of [W119](bug-W119-set-aside-passed-for-unreadable.md) made the reads of one such sector hang. `run`, `status` and `put` then never started. Nothing was lost.

**Cause.** That fix reads those logs as the node opens. Before it, commands worked on a stopped gateway, and `run` answered `status`. But saves through a running node hung then too, since a review holds the lock of the outbox's cursor while it reads.

**Open.** No fix was tried. To read on another thread would only move the hang to the first save. A review would have to read without that lock, which also keeps it apart from the deletion of saved data.
W119 stopped the reads of a sound gateway's station, so its fix stays. A script in `testing/known` shows this.
