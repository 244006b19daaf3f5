# stress2: in a storm, `sync` said that too few archives were in reach

**Who found it.** A model that played storms on real processes.

**How it showed.** With full lines and a quorum up, 68 to 99 of 100 syncs exited with 3.

**Cause.** An archive said no after 8 s, and a publisher after 16 s, however long the queues were.

**Fix.** An archive says no only if no quorum answers, or the runs have stood still with no queue to explain it: for 8 s if no live archive holds them, and else for 45 s. Silence ends no wait. The publisher asks another archive after 56 s, and then after twice as long each time. A message for "not yet" would have waited in the same queues, and a liar could send it for ever.

**Cost.** A wait for runs that are held, and can never be announced, ends after 45 s and not 8 s.

**Test.** `a_wait_outlasts_pledges_that_are_slow_while_a_quorum_answers`.
