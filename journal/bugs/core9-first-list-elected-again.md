# core9: newcomers to an upgraded mesh elected a first list again

**Who found it.** A model that tested the quorums, on real processes.

**How it showed.** Of three archives, two were off and one was wiped. Four more were admitted, and a new laptop called a confirmed file "not found".

**Cause.** Only the archives' disks said that the upgrade was over, and the five that ran were "all but two".

**Fix.** No first list is elected while silent archives could have made one already. A first completion also needs no more votes than its own list did, so newcomers can take the true one. See [the design](../proof-for-one-list.md).

**Cost.** A bulletin has one more optional field. An upgrade beside a dead early archive waits for its removal, if no later archive held data.

**Test.** The simulator with `--lists`, which failed before the fix. `elect-again` plants the bug again.
