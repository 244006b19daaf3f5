# H36: a hung read of the index silenced the node

**How it showed.** One read of an archive's `index.db` hung. Its heartbeats stopped, and the others called it dark.

**Cause.** Lookups in the index are made under the engine's lock, and went round the disk that never waits.

**Fix.** A running archive or laptop asks SQLite on another thread, and waits for eight seconds at most (`store/index/lookups.rs`). The index then counts as
broken, which every caller already allows for: the node says that it is catching up, and makes a new one in a new file. A cold answer from the
index would spare the rebuild, but would leave changes to it half made, and turn a dozen questions of yes or no into three-way ones.

**Test.** `a_lookup_that_the_disk_never_answers_is_given_up_and_the_index_made_again` never ends if the lookup is made in place.

**Cost.** Each lookup that reaches SQLite changes thread twice. The node can still pause once for eight seconds. A disk that takes longer than
that over one read of the index costs a rebuild, which the next `verify` or scrub reports as a wrong index.

**Still open.** A gateway still asks in place. It may run only four threads, and with this fix it ran a fifth, which
`events_name_every_replicated_object_and_end_with_the_node` saw. One of its four would do only if the index could answer "cold".
