# H36: a hung read of the index silenced the node

**Who found it.** Its first finder is not recorded. A model that listed the recorded limits of `3246982c` found a part still open.

**How it showed.** One read of an archive's `index.db` hung. Its heartbeats stopped, and the others called it dark.

**Cause.** Lookups in the index are made under the engine's lock, and went round the disk that never waits.

**Fix.** A running archive or laptop asks SQLite on another thread, and waits for eight seconds at most (`store/index/lookups.rs`). The index then counts as
broken, which every caller already allows for: the node says that it is catching up, and makes a new one in a new file. A cold answer from the
index would spare the rebuild, but would leave changes to it half made, and turn a dozen questions of yes or no into three-way ones.

**Test.** `a_lookup_that_the_disk_never_answers_is_given_up_and_the_index_made_again` holds the connection that a lookup needs. It was not run without the fix, since it calls
what the fix added. The script that showed the bug, with a real read that hangs, found that the archive was no longer called dark.

**Cost.** Each lookup that reaches SQLite changes thread twice. The node can still pause once for eight seconds. A disk that takes longer than
that over one read of the index costs a rebuild, which the next `verify` or scrub reports as a wrong index.

**Attacked.** A gateway still asked in place, since it may run only four threads: the first form of this fix gave it a fifth (H47). It now lends a lookup one of the three that it has for its
disk, if one is free. `store_stuck` stands on any node from the hang until the new index is made.
`a_gateway_whose_card_hangs_on_its_index_says_so_and_goes_on_saving` got no answer from `status` without that. On real processes it also answered with two saves hung as well. It costs a gateway two changes of thread for each lookup that reaches SQLite.

On a disk that is merely slow, each new index would have been given up in its turn. Each one that is now doubles the wait, until the next start
(`a_disk_that_is_merely_slow_is_waited_for_once_earlier_indexes_have_been_given_up`). So a second hang pauses the node for sixteen seconds.

**Still open.** If all three of those threads are busy or hung just then, the gateway asks in place, and a hang silences it. To do better, the index would have to answer "cold".

**Attacked again.** A gateway with `--keep all`, a watched folder and S3 had four clients save, list and verify at once for 25 s. It never ran more than four threads, and all that they saved was replicated.

**Looked at again,** and not changed. Waiting for a thread would hold the lock that its job may need. Giving the index up whenever no thread is free would rebuild it on every busy gateway. Reads that do not wait
(`RWF_NOWAIT`) would take a hook in SQLite, and not every file system has them.
