# T09: different floods on different archives outlasted six restatements

**How it showed.** Eight archives were each given a flood of their own. From the second restatement on, machines with a full roster hung up on everyone.

**Cause.** A full roster held at most 5 MiB in wait for a restatement, and a restatement's past can be larger.

**Fix.** That of [T08](T08-restatement-thrown-away.md): the past is pulled, and only the recovery key bounds it. A full roster no longer hangs up on a member that sends it more than it can hold.

**Test.** `a_full_roster_takes_a_restatement_that_had_seen_a_larger_flood`.

**Cost.** None beyond T08's. Different floods still take several restatements, since each makes room for 16 MiB.

**Attacked.** With four archives, two of which were killed half a second after each restatement, all agreed after the second, and the absent gateway
caught up.
