# The reader on the roll call

Status: replaced in part by [reads that wait for less](reads-wait-for-less.md), for reads by id and for silent archives

## The problem

A read had to hear all archives but two, since a write was known only to three. So three dead archives of thirty stopped S3, and with two frozen a `get` took
10 s. The reader counted the answers itself, with seven timeouts and four kinds of patience. And it went by what archives *claimed*, which nobody signs. One
archive that claimed a batch and never handed it over held up each read for a minute, and one that invented a loss stopped S3 for a station.

The engine's roll call now says which runs are announced, and when that is certain. This page is about what the reader does with that.

## What a read fetches

| Option | For | Against |
|---|---|---|
| Only the announced runs | Each has three signatures, so one that cannot be had is a fact, and the reader needs no rule for guessing whether it was replicated. No single archive can slow a read. | For a moment after its third receipt, a write is not read. |
| Those, and whatever the answering archives claim | It closes most of that moment. | It promises nothing more, and brings back the archive that claims and stays mute. Each answer would carry a list of runs even where the digests agree. |
| **The announced runs, and those that two archives' have-lists show** (chosen) | It closes most of that moment. A laptop has those lists anyway, and of two archives one is honest. | An archive must bring the laptop's list up to date before it answers a call. |

We began with the first, and it passed while laptops mirrored every station. Once they were lazy, two dozen tests read an old version with exit 0: each had seen an empty outbox, or
imported a courier's file, and then read at once. Users do the same. The third goes first and mostly brings the announced runs with it, so it should seldom cost a round trip. It is never a ground for refusal.

A single archive's claims are asked for in three cases, each time with a short wait and never as a ground for refusal:

- **An id is not found.** Whoever has an id got it from the writer, perhaps before the announcement. So every archive in reach is asked, and the read goes on at the first that has it.
- **The read is not certain.** Under `--stale` a user wants what there is, and on the small side of a split that was never announced. A test found this: three archives are killed at the instant of the third receipt, and one comes back alone.
- **An announced run breaks off.** A run is fetched backwards along its chain, so one lost batch hides all before it. The archives' own runs lead to those.

## What a missing run stops

It stops only its own station, and there only files that are not proved to be later than it. On a fork positions prove nothing, so it stops them all.

If every archive has answered and none has it, it is lost, and `write-off` accepts it. We first meant to let a write-off accept any run that a read had missed.
But then a write-off that was meant for another loss would also accept one whose three holders were only dark, and reads would give the old version with exit 0.

## Frozen archives

The roll call does not wait for them, but a fetch could still pick one: a running laptop learns only after some seconds that a connection is dead. The first
choice stays as it was, so that load is spread. Once that one has been silent for the hedge's 100 ms, the next is an archive that answered the last roll call.
Always preferring those would send every read to the nearest half, which in a storm mostly lack the newest batches.

A roll call may also end before the three holders of a run have finished their handshakes. So a fetch that has failed at all others waits for those that are still connecting.

## `events`

Archives announce unasked, and a gateway that does not ask hears nothing of it. To ask costs it about 350 bytes, by the sizes of the messages. `events` asks once for each
burst of writes, and only while someone follows. We left that on by default, since a follower could not otherwise know when readers see an object.

## The real reader in the simulator

The reader is asynchronous, with threads for SQLite, and the simulator is a plain loop. `--reads` lends the world to a runtime whose clock is paused, and steps it
2 ms at a time. Time then passes only while every task waits and no thread works, so the machine's load changes nothing. Tokio picks among ready tasks at
random, so a seed fixes the faults and not every frame. To make the reader a state machine, as the engine is, would have fixed that too, and meant rewriting it.

In 600 seeds, 2,098 reads were answered and 910 refused, and no answer lacked an announced write.

## Figures

Thirty archives on loopback, no node running, a debug build, and a host whose load was above its cores. Each range is of seven commands.

| | All up | Two frozen | Ten frozen |
|---|---|---|---|
| `get` | 0.07 to 0.31 s | 0.09 to 0.12 s | 0.06 to 0.11 s |
| `put --wait` on a laptop | 0.08 to 0.41 s | 0.24 to 0.33 s | 0.22 to 0.27 s |
| `put --wait` on a gateway | 0.06 to 0.37 s | 4.1 s, and 9.3 s the first time | 4.1 to 5.3 s, and 9.2 s the first time |

The aim for a gateway was 0.5 s, and it is missed. The four seconds are its [dials at a start](start-check.md), which guard against a forgotten removal. We did not trace the first time's other five.
Reads in a storm on poor links were not measured here.
