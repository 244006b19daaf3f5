# W176: beside a node of the first release, a new `get --version` gave the latest version

**How it showed.** A tester of operators' tools upgraded a laptop's program while its `blindmesh run` of the first release went on. `get --version` gave the latest version, and `get --range` the whole file, with exit 0 and no word. That breaks P30.

**Cause.** The local socket has no version, and a node ignores the arguments that it does not know.

**Fix.** `get`, `get -r`, `ls` and `keep`, which have gained such arguments, send their calls under names that no earlier build knows (`Call::HAS_GROWN`). An earlier node says that it is too old, and must be restarted. A new node takes both names.

A version in every call was weighed. But that would refuse a logger's `put` beside any earlier build, and not only beside the first release, which refuses it already. So a later build that runs still answers the other commands, with whatever bugs it has.

**Test.** `a_node_that_was_not_restarted_does_not_answer_a_read_that_it_would_misunderstand` got the whole file without the fix.

**Cost.** Those commands refuse beside a node of any earlier build, until it is restarted.

**Attacked.** `get`, `get -r`, `ls` and `keep` refuse beside both earlier builds that were tried. The commands of the build before the fix work beside a new node.
