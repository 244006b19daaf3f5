# W119: a sound gateway's export said that its card had failed, and stopped reads

**How it showed.** The checker of recorded runs met `saved_lost` on a gateway with no rot (seed 14030), and a tester traced it. A gateway that keeps no spare copies was stopped with a backlog. After one command, its `export` carried a signed report
that an object was held up, and every read of its station exited 3.

**Cause.** A start with no proof for the replicated part of a log sets that aside. The next process counted it as unreadable until it had been reviewed, which only a running publisher does soon. The letter was written before that.

**Fix.** A node reviews such logs as it opens, before anyone can ask. An export that reads what could not be read before ends with a second letter, as one does that finds a loss.

**Test.** `a_stopped_gateway_reports_no_loss_of_a_log_that_it_has_only_set_aside` failed without the fix. The second letter has no test.

**Cost.** While any log is set aside, each start reads it, which a running node did a moment later.

**Attacked.** The script found all well. With a set-aside log and 60 unsent objects of 500 kB, `status` took under 0.1 s. But a sector that hangs there then stopped every start: [H93](H93-hung-sector-in-a-set-aside-log.md).
