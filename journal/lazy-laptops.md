# Laptops list only the stations that they read

Status: replaced in part by [skipping](skipping.md), for a station's first read, and by [reads that wait for less](reads-wait-for-less.md), for a read by id

**The problem.** A connected gateway sends a row a minute, each as its own batch, and every laptop mirrored every batch of the fleet. After one week of 420 gateways, a new
laptop's first `get` took 19 minutes and 1.4 GB on loopback, since the read waited behind the mirror. The benchmarks had missed it, because they put 57 objects in a batch.
`--keep own` already read one station in seconds. But such a laptop counted no copies, could not retire an archive, and with no link its `remove` made all that it had not read suspect.

**The change.** `--keep own` is the default, and those gaps are closed. The laptop follows the archives' have-lists, whose size depends on the number of producers and not on history.
It *mirrors* its own log, what is pinned or followed, and a removed machine that it has read, until it has the tips that the removal trusts (`follower/scope.rs`). A read fetches the rest of its own stations.

## What it gains

`testing/drivers/long_history.py`: a new laptop behind 20 Mbit/s and 50 ms, three archives, and one day's file. Each figure is one run of a test build, on a host with several times more work than cores,
so the bytes are worth more than the times. The old default is `--keep catalog` of the same build, since `090a275` cannot read the batches that the driver now writes.

| A new laptop's first `get` | Time | Received | Disk | Processor |
|---|--:|--:|--:|--:|
| 420 stations for a day, with the old default | 166 s | 195 MB | 747 MiB | 158 s |
| The same, lazy | 1.4 s | 0.71 MB | 2.2 MiB | 0.3 s |
| 42 stations for a week, lazy | 4.0 s | 3.3 MB | 17 MiB | 1.7 s |
| The same, with the archives' files dropped from the cache | 5.8 s | 3.3 MB | 19 MiB | 1.9 s |

The goal after a week is 2 s and 1 MB, and this misses it: the cost no longer follows the fleet, but it still follows the station's history, at 0.47 MB a day.

An archive whose cache was cold gave one batch in each round trip, which had taken 78 s for a station's day. It now has its disk fetch 256 together, and a reply has up to 1,024, where it had 256.
A read fetches for 128 stations at once, where it was 16. Those two were not measured by themselves.

## What rested on the mirror

Reading the code found the first five. The tests found the last three, which nobody had thought of.

| What | Now |
|---|---|
| The census, and the digest | They come from the runs (`census/by_runs.rs`). The digest is the one that an archive would give, and the simulator checks that under forks, twins and clones. |
| Noticing a loss | The positions that three archives had are saved at each sync, each minute and at a stop. If no archive has them later, that raises the alarm and stops reads of that station. |
| Finding a liar | Fetching a made-up claim used to expose it. Now the laptop asks for the batch at a position that has stayed below three, and then for a byte of it. Ordinary audits draw from all that an archive claims. |
| `remove` | It trusts the runs that two archives claim, or with no link those that it saved, and a run on one archive's word once that has shown both ends. It also trusts what is announced: a read is certain with that run's holders all dark, so nothing else would have told of it. Landmarks are asked for singly. |
| Retiring an archive | Where its runs end elsewhere than the others', three of those must show its tip on their own chains. By position alone, one side of a fork would pass for a copy of the other. |
| A courier's file | It shows each gateway its last batches, and may be written with no link. So `sync` fetches those that have changed, into a file of their own. In the store, each would have begun another run. |
| Proofs of order | They need the capsules' headers, which used to come with the batches. Without them, a loss that had been mended still stopped reads. A read now stores each capsule that it fetches, without its seal. |
| A bucket that is slow | Reads waited for bodies in a bucket, but not for batches, which had always been at hand. They now wait for both by the same rule, unless only one archive claims the batch. |

`--stale` gave the archives two seconds for everything. It now goes on while batches arrive, or a long station could never have been read with it. With `--no-wait` it fetches what the have-lists have already shown.

## Counting forks without their batches

Runs that lie side by side may be twins, which have the same objects, or a fork, which has not. Only the batches tell.

| Option | Why it lost, or won |
|---|---|
| Mirror any station that has such runs | Twins come of ordinary failovers, so in time that is every station. |
| List only the positions that overlap | It needs no new message, and trusts no archive. But it leaves scraps of every such station in the catalog, which a listing with no link would show as files with gaps. |
| Take the count and digest from one archive's summary | It is stale between heartbeats, and has no count of copies. |
| **Each archive says which of its overlaps are forks** | Chosen. It knows that already, and most producers have none, so nothing is sent. The cost is that a liar can give a laptop a false alarm. |

## What was left out

- **Every running laptop still follows the have-lists.** The plan was that only a monitor should. But any running laptop is promised to report a dark archive, and an object that falls below three, within 30 s.
  That traffic is as it was: about 120 bytes from each archive for each gateway that has sent something.
- **A cut-off still lists its machine's whole log.** Its checks look for forks, replays and clocks that went back anywhere in the log, and a thief chooses where. To stop at the cut-off, they would have to be proved on a part.
  It refuses if it could not list the history before its choice. A plain `remove` lists nothing, and asks about a theft only afterwards, so no revocation need wait.
- **A bare id in a station that has not been read lists every station,** as a listing with no prefix does. Archives have no index by id.
- **A station's first read still lists all its history.** That takes skipping, and then manifests.
