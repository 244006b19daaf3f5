# W181: a running node that was behind answered `members` and `ls` with no warning

**How it showed.** A tester of the core found it. An archive and a laptop were put back from old images, and started while they reached no archive. `members` showed a removed laptop as a member, and the archive's `ls` left out a replicated object.
Both exited with 0, and said nothing. That breaks B15, P25 and P33.

**Cause.** Both warned only if the node was not running, and `ls --json` not even then.

**Fix.** Both warn while a running node is catching up, is an archive with no proof that it is whole, or is a laptop that reaches no archive (`Engine::may_be_behind`). `ls --json` on a stopped archive or gateway says what plain `ls` does.
They still answer, and do not wait: an operator needs them most while the archives are out of reach.

**Test.** `a_node_that_is_behind_says_so_when_it_lists_members_or_objects`, which fails without the fix. The script that showed it finds all well.

**Cost.** A line on standard error. The exit code and standard output are as before.

**Attacked.** There was no false warning with 0, 1, 3 or 5 archives, idle, restarted or with one dark. Gateways and laptops that start with all archives dark warn.
