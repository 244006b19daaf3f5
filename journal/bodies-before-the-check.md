# Bodies before the check

Status: replaced in part by [a start without the wait](start-without-the-wait.md), for a gateway's wait for dark witnesses

## The problem

`churn.toml` had gone from 1.23 times its floor to 1.88, and nobody knew why. The suspects were announcements, repair, and the [check of the roster at a start](start-check.md).
So we first had the lab say where a wait goes. A publisher logs what it is doing at each change, and `blindmesh-lab run --trace` adds that up.

The mean wait was 17.3 s, and 8.9 s of it was the check after a start. For the slowest 1% it was 27 s of 51. Every gateway in the lab has just started, and some archives are always dark. The logs showed four faults.

| Seen | Cure |
|---|---|
| The documents said that bodies do not wait. But a lane holds one parcel, so the link stood idle after one or two batches. | The archive parks whole parcels until their pages follow. |
| The gateway dialled the dark witnesses only once its archive had given up on them, which took 4 to 12 s. | The archive says early which are silent, and the two waits run side by side. Neither is shorter. |
| A gateway whose pages were held expected no word from its archive. One sat for 23 s at an archive that had frozen. | It expects `Progress` for its bodies, as at any other time. |
| Where some archives only dial, findings are always needed, and were asked for a round trip late. | They are asked for with the first visit. |

## Where the bodies can wait

| Option | |
|---|---|
| One large batch, cut to last as long as the check | It needs no new message. But a plan has fixed the batches' sizes by then, and the batch's first object would wait for its last. |
| Treat each parcel as cut short, and resume it at its end | The archive may drop those, and each batch must then carry its objects' ids. |
| Park without asking | A connection that has begun is always read, so a thousand gateways could take 2 GB. To stop reading would leave the pages stuck behind the bodies. |
| **Park within a grant** | The archive has 32 MiB, and gives each asker at most a sixteenth of what is left. The first 48 KiB need no grant, which covers each session's own check of the roster. |

Only the last was built.

Parking made an old habit dear. A gateway left its archive when findings were all that it lacked, even if those had been uncertain only because most archives were dark then. That now threw away 1.3 MB. So it first asks the same archive again.

## What each part gains

[`held.toml`](../experiments/failover-parts/README.md) has 40 gateways at a round trip of 430 ms, beside two frozen archives of eight. These are one run each, side by side on a very busy machine.

| | Mean wait, s (floor 11.5) | p99 over floor | Worst gateway | Fresh p50, p99, s |
|---|---|---|---|---|
| **Everything** | 14.7 | 1.067 | 1.20 | 9.5, 11.0 |
| No parking | 17.7 | 1.187 | 1.58 | 8.7, 10.9 |
| Witnesses are dialled after the last answers | 15.1 | 1.075 | 1.14 | 10.2, 13.4 |
| The first two dials do not [race](watching-standby.md) | 15.0 | 1.068 | 1.25 | 9.6, 13.1 |
| No wait for a dark witness, which is unsound | 13.0 | 1.072 | 1.16 | 2.0, 3.5 |

Parking costs a fresh reading about 0.8 s, since its page now leaves behind bodies on a full link. [The next page](watching-standby.md#the-result) has the whole workloads.

## What stays, and why

**A first page still waits four seconds and six round trips for a dark witness.** That is nearly all of `churn`'s fresh p99, and much of its worst gateway. The last row shows what it costs.
It is also why `put --wait` with no node running is still slow beside two frozen archives of thirty: 4.7, 4.9, 5.3 and 9.0 s on a gateway, where it was 5.4, 5.5, 5.6 and 9.7, and 4.2 s on a laptop as before.
We looked for a way round that misses no removal which is heard today, and found none. The removal may be on one slow archive that reaches no other, and nothing tells that from a frozen one.

- *Let the other archives vouch that the witness is dark.* They cannot reach it in just that history, and three of them may be a thief's.
- *Remember across starts that the check was made.* A card that is put back remembers too. A note in memory does not, but each start today also hears removals that the gateway never knew.
- *Make the check at the start, and not at the first write.* The witness may be back, and alone with the removal, by the time of that write.
- *Send a page that only the recovery key opens, and the readers' seal later.* This is sound for revocation. But "replicated" would then no longer mean that any laptop can read it.

Two accidents lengthen the wait, and we left them for the same reason. A lost packet in the handshake doubles the round trip that is counted, and any witness that wakes starts the others' time again. With both, some gateways waited 27 s.

**A gateway that boots to send one row still spends 7.0 kB,** with thirty archives. The capsule is 2.4 kB, the answers 2.1 kB, and the handshake 0.7 kB. No answer can be left out. By arithmetic, a tag of 16 bytes under a key
agreed with the gateway would save 1.4 kB over the signatures. That would use each archive's signing key for key agreement, and still miss 4.5 kB, so we did not build it.
