# An alert that needs no cause

Status: current

Several bugs (H02, H15, H16, L04) had a machine stand still while every `status` said that nothing was wrong. Each now has its own cure, but the next such bug would be as silent.
So `no_progress` looks only at the outcome: work waits, a link is up, and the work gets no further for ten minutes (`sync/engine/backstop.rs`).

**What waits.** On a gateway or a laptop, saved objects that it may send. A spent budget and an awaited removal have their own alerts. On an archive or a laptop, what it lacked at one moment of all that live archives claim,
so that newer objects cannot hide an old one that never comes. A node that has not caught up waits too.

**What is progress.** A batch that is replicated, or one of those objects that arrives. Bytes count only once an archive has said that it has them, and only when a transfer gets further than it has been before, since in H16 the same bytes went in every spell.
A transfer may be set back three times, because a large object is after a failover, and on a thin line may take an hour to get back to where it was. A small setback that is made good within five minutes is not counted.
So one that only repeats itself can take half an hour or more to be noticed. A gateway cannot see archives copy its upload, so one that an archive has signed for has a further second for each 2 kB. The archives watch that copy themselves.

**What is a link.** A connection to an archive, or a dial whose host has answered, and two minutes after either, which is the longest that a gateway waits to dial again. In H15 no handshake ever ended. Only that time is counted, so a station that is offline for days raises nothing.

**Who is told.** A gateway reports it like its other alerts, and an archive passes it on, so that it reaches a machine that has `--notify`. The count is in memory. A gateway that never runs for ten minutes fails its `sync` instead, and is named by `no_data`.

The tests are in `testing/attack/tests/attack/backstop.rs`, and `testing/sim/src/slow_meshes.rs`.

## Attacked

**False alarms, now mended.** In the simulator, the first version raised the alert in three healthy meshes: on an archive at 64 kbit/s that was being sent 16 MiB by a relay or an upload, since only fetches counted;
on the gateway that waited for that third copy; and on a radio of 1 kB/s that was up for two minutes at a time. The same runs are now tests.

**Misses, now mended.** With H02's cure out, nothing was raised in twelve minutes. An archive counted bytes that it threw away, and a gateway did not count most of its wait between dials.
Each new reading that went out also passed for progress, whether or not it was replicated.

**With each cure taken out,** by a temporary edit, it was the only alert on that machine:

| Bug | Where | Raised after |
|---|---|---|
| H02, one archive short of room | Real processes | 614 s |
| H02, all of them | Real processes, with the backstop's clock five times as fast | 132 s, which stands for 660 s. At its true speed, a second run had raised nothing when it was ended after 13 minutes. See below. |
| H02, all of them, after that was mended | Real processes, at the true speed | 601 s |
| H15 | Real processes | 611 s |
| H16 | The simulator, with 5 s of link in every 20. On real processes the fault did not land. | 2,785 s from the start of the backlog |
| L04 | Real processes, with the outbox's scan made to loop for ever. Taking out the cure alone did not bring the loop back. | 641 s |

H15 and H16 were run before the last changes, which were to what counts as a link and as a setback.

**The run that raised nothing.** A gateway went by what it had sent. An archive that hangs up at the offer lets another amount leave each time, and each greater one started the ten minutes again.
A run that logged this saw 0 to 262 kB leave, and raised the alert after 636 s. And an object that once left whole got the time for copying, 100 minutes for 12 MB, though no archive had it.
Which of the two held up the lost run is not known. Now only an archive's word counts: its `Progress` for bytes, and its receipt for the time to copy. The logged figure then stayed at 0.
`a_large_object_that_leaves_whole_and_that_no_archive_keeps_is_an_alert_as_soon` failed without that. The slow meshes that are tests still raise nothing.

**Slow meshes.** There were 26 simulated runs of up to four hours: radios of 300 to 2,000 bytes a second, or up to 8,000 with short spells; one archive or laptop at 64 kbit/s; that machine or the radio given more than it can carry; and a failover among archives at 48 kbit/s.
Only the radio of 300 bytes a second raised it, beside `not_replicating`. That gateway left archives 720 times, and took 8,835 s over 900 kB, so the alert was true. One of the failovers had not reached every machine after four hours.

**The simulator's modes,** 100 seeds of each, were also run before the last changes. No work stood for 100 s in the plain mode, `--cards`, `--erasure` or `--mishaps`, nor for more than 205 s in `--tricks`.
Some seeds of `--siege` and `--eclipse` do raise it. That is true there. It is the two honest archives, which cannot catch up while three of a thief's are members and never answer, since they are no quorum. `holders_dark` stands beside it. It ends with the removal
(`archives_raise_no_progress_only_until_the_thiefs_are_out_and_they_are_a_quorum`). No gateway raised it in 1,500 sieges and 3,000 eclipses. In three eclipses that were looked into, an archive had once had a quorum's answers, and now had too few archives live. The lab's `rough-storm`, `overload` and `bad-links` were not run for this.

**What it does not see.** On a gateway, any batch that is replicated is progress, so newer readings can hide one object that never goes. `not_replicating` covers the known cause of that.
