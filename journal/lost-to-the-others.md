# An archive that the others have lost is dark

Status: current

**The problem.** In a storm of 500 gateways on 36 archives, of which four to seven are away at any moment, some machines never reported four dark
archives within a minute. That was so in four runs of four at `090a275`, and in none of three at `313f794`.

**How it was traced.** Copies of that workload with 25 and with 100 gateways kept the promise, so the failure itself was not seen again. A build that logged each
change of liveness showed how narrowly they kept it. An archive is away for 12 to 30 s in that workload, and it took most of that to notice:

| Seconds until an archive stopped counting: the medians of each fault, and the slowest machine | Before | After |
|---|---|---|
| Frozen or cut off, with a connection to it | 11 to 16, and 18 | 8 to 12, and 13 |
| Frozen or cut off, and heard only through another archive | 17 to 18, and 19 | 12, and 12 |
| Killed, and heard only through another archive | 12 to 15, and 18 | 7 to 9, and 10 |
| **Seconds of the first minute in which a machine counted four dark:** the worst machine, and the best | **3.5**, and 15 | **16**, and 23 |

Each column is one run with 100 gateways on packet links, on a busy host, as seen by the 24 machines that had no fault themselves.
The worst machines were the archives that only dial, and then the laptops. Both hear some archives only through others. They waited for the 20 s of a heartbeat to run out,
though every other archive had told them within a second that it had lost that one. A direct connection is given up after 4 s and three round trips, which a storm lengthens, and its archive then had 5 s more to be dialled again.

**What changed since `313f794` is not known.** No deadline of an archive's did. That commit did take slow archives for dark ([H37](bugs/H37-heartbeats-behind-have-lists.md)), and the lab checks the number of dark
archives and not their names. So false reports may have made up the number. That is a guess: the old commit was not built again.

## What was weighed

| Option | Why it lost, or won |
|---|---|
| Shorter heartbeats | More traffic, which grows with the square of the archives, and thin lines would pass for dark again. |
| No grace after a silent connection is dropped | It brings back H68, where one stalled connection made a healthy archive dark. It does nothing for those that are heard through others. |
| The others' word alone | A machine that bridges a partition is the only one that hears an archive, and is right. |
| **The others' word, and a question of our own that has gone unanswered for 5 s** | Chosen. Both facts were on hand already, so it costs no byte, and no new deadline: 5 s is what an archive has always had to restart in. |

The rule is in `follower/silence.rs`. It takes half of the archives in reach, so in a mesh of four or more no one liar can hasten it.

**A mistake on the way.** The first version counted probes that had gone unanswered before the archive was last heard. An archive that was killed 6 s after a pause was then dark after one second, with no time to restart.
The log showed it, in the run of the table's second column.

**It does not end [H90](bugs/H90-late-report-behind-a-proxy.md).** There the archives have lost nobody: the laptop's own line is dead one way.

**Tests.** `a_silent_archive_that_most_others_have_lost_is_dark_before_its_heartbeat_runs_out` and `an_archive_that_was_heard_through_others_is_dark_soon_after_they_have_all_lost_it` fail without the rule, and
`an_archive_that_only_we_can_reach_stays_live` guards against too much of it.
