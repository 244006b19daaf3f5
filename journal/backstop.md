# An alert that needs no cause

Several bugs (H02, H15, H16, L04) had a machine stand still while every `status` said that nothing was wrong. Each now has its own cure, but the next such bug would be as silent.
So `no_progress` looks only at the outcome: work waits, a link is up, and the work gets no further for ten minutes (`sync/engine/backstop.rs`).

**What waits.** On a gateway or a laptop, saved objects that it may send. A spent budget and an awaited removal have their own alerts. On an archive or a laptop, what it lacked at one moment of all that live archives claim,
so that newer objects cannot hide an old one that never comes. A node that has not caught up waits too.

**What is progress.** A batch that is replicated, or one of those objects that arrives. Bytes count only when a transfer gets further than it has been before, since in H16 the same bytes went in every spell.
A transfer may begin again three times, because a large object does that after a failover, and on a thin line may take an hour to get back to where it was.

**What is a link.** A connection to an archive, or a dial whose host has answered, and 30 s after either. In H15 no handshake ever ended. Only that time is counted, so a station that is offline for days raises nothing.

**Who is told.** A gateway reports it like its other alerts, and an archive passes it on, so that it reaches a machine that has `--notify`. The count is in memory. A gateway that never runs for ten minutes fails its `sync` instead, and is named by `no_data`.

The tests are in `testing/attack/tests/attack/backstop.rs`.
