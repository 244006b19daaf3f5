# Three regressions of the national storm

Status: current

## The problem

Against `412e7ab7`, `national-small` had [three worse figures](start-without-the-wait.md#the-small-national-storm-in-turn-with-the-last-release). The worst gateway went from 5.9 times its floor to over 9, convergence from 107 s to 120,
and the processor's time for a copy rose by a quarter. On separate machines, `national` then took some archives past their 256 MiB.

We traced the first three with 120 archives and 160 gateways, on a host with a load of 250 to 350. **So the traces show causes, and time nothing.** The memory was traced from the meters and logs of two runs on 48 machines.

## The worst gateway

It is a first write in the seconds after archives have gone dark. A thorough read waits four seconds and six round trips for each, up to eight seconds. Among 120 archives a heartbeat comes every 32 s,
so a connection's round trip was often one sample, from the moment when all archives started. Nearly every such read took the whole eight seconds. A gateway gives the seats six, and then pays for the old wait as well: 15 s in all.

| Option | |
|---|---|
| Go by the connection's least round trip | Built first. Reads still took 8 s, since the least of one sample is that sample. |
| **For an archive that has said nothing since the read began, go by the read's first answer** | A gateway times its own dials by whoever answers, too. One that talks keeps its own round trip. |
| Have the gateway dial beside the seats, after two seconds | Not built. It bounds the loss, but any freshly dark archive would cost every start the bytes that seats were made to save. |
| Have the gateway wait for nine seconds | Not built. Each start beside a freshly dark archive would take eight. |

## Convergence

We asked every archive for its status after the dark ones had returned. Those had fetched all that they lacked within 4 s. The others then went on counting too few copies for 30 s, until each had had its next heartbeat.
So the figure was mostly the heartbeat's period, and we did not find why `412e7ab7` was a few seconds under that.

An archive now asks again when a connection is 8, 16 and 32 s old. That costs two more heartbeats for each connection, and needs no state. To have the returned archive tell everybody at once would cost it 7 MB among 10,000 gateways, by our sums.

## The processor

The lab divides all the archives' time until convergence by the copies, so half of the rise was the longer convergence. These were the largest parts of twelve archives' time, while a fifth were dark.

| Part | Share | Change |
|---|--:|---|
| Open roll calls, of which a seat's holder has a dozen | 10% | One that only waits to be thorough rests for a sixteenth of its age. |
| The dialler, which looked at every archive in every tick | 7% | Among over forty, it looks eight times a second at most. |
| The review of shares | 7% | It works out no line for what is left to the keepers, and rests five times as long while an upload arrives. |

The rest is flat. We have no figure for each change by itself.

## Clerks

Five archives with 100 Mbit/s moved three times the bytes of their like, and grew by up to 150 MiB. One home server grew in steps of 40 to 65 MiB, to 320, and lost its connections every ten seconds for three minutes.
We take all of them for [clerks](sharing-among-writes.md), which were simply the lowest keys. A clerk sends each announcement to every archive, which is 69 kB a write among 120.

A call queued up to 384 KiB for each archive, which is one such step. It ends with its quorum, so the next added to the queues of the slower half. The common bound on queues counts only those over 2 MiB. And a clerk's receipts waited behind all that.

Now a call takes 64 KiB of announcements, and puts no question behind a longer queue than that. An archive that all three clerks pass over learns of the write from lists and comparisons. In the next run on separate machines, archives peaked at 214 MiB.

**We also made the archives that are declared fast the first choice, and that was wrong.** They carry the drain, and their processors were already full. In that run 191 of the 209 slow uploads were at two of the clerks, and the p99 was 3.33 times the floor.
So [they are now the last choice](national-storm.md). Two clerks could send only hashes, which would need a new message.

## Failovers: nothing gained

In [`rough-radios`](../experiments/head-start/README.md), a gateway ends this much later than its bytes and its outage alone would have it. The floor allows 5.7 s.

| It met | Gateways | Late, s |
|---|--:|--:|
| Nothing | 34 | 7.3 |
| An outage | 55 | 11.7 |
| A failed archive | 13 | 12.4 |
| Both | 17 | 17.2 |

`rough-storm`'s goal of 1.15 allows about 11 s at the p99, which is what an outage alone costs. So a failed archive would have to cost nothing. We tried [switches](../experiments/failover-switches.patch), in one run each, side by side.

| | Mean late, s | The worst tenth | p99 over floor | Fresh p99, s | Link bytes |
|---|--:|--:|--:|--:|--:|
| As it is, twice | 11.4, 11.6 | 21.4, 17.9 | 1.21, 1.16 | 23.4, 24.0 | 1.276, 1.274 |
| Batches of 32 KiB | 12.0 | 20.8 | 1.19 | 22.0 | 1.287 |
| Three handshakes race, and dials go twice as often | 11.5 | 18.8 | 1.19 | 21.2 | 1.278 |
| A word each second, and no limit on bodies before the roster's check | 11.9 | 18.2 | 1.17 | 26.3 | 1.286 |

None stands clear of the noise. The worst gateways had met two frozen archives, whose hosts answer and so took both places in the race.

## Wrong guesses

- **That the first two round trips of a connection leave the radio idle.** They lose 0.7 s, of which 0.6 is the kernel's ten packets.
- **That `narrow-rows` waits for receipts.** The trace says so for half of the wait, but those bytes are in the socket. The radio of the gateway that we followed was 94% full, and [the format](floors-with-real-bytes.md#narrow-links) sets the rest.
- **That the question of what is lost caused the national storm's load.** It was not in the profile.
