# Ten years, played

Status: current

Until now [the roster's ten years](turnover.md) had been played with no history, and [the rewrap](rewrap-in-year-ten.md) and [the reads](the-whole-fleet.md) with no churn. `testing/drivers/ageing.py work` puts them together.

## What is real, and what is not

- The roster has its true counts: 10,000 gateways, 120 archives and 60 laptops, 5,510 replacements, and 271 generations.
- Every station has a real history, signed by the gateways that it had and sealed to the generations of the day. Each removal names real batches.
- **That history is one file a year, and not one a day.** Year ten has 110,000 capsules and 880,000 batches. The true 37 million capsules would take 90 GB on each archive.
- **Only three archives, 100 gateways and the laptops that act are processes.** The other 120 archives are keys with no address, so shares and the national storm are not played. The mesh's list of archives stays unsettled, and says so.
- Nothing was rewrapped over the years, so the one theft rewraps everything, as any laptop's removal does.

Each figure is one run, on loopback, of a release build of `f0bc8c03` without link-time optimisation. The host had 32 cores and a load of 100 to 440, and the runs had a low priority. **Trust the bytes and the processor times, and not the seconds.**

## A storm, a theft and reads

| Measured | Year 0 | Year 5 | Year 10 |
|---|--:|--:|--:|
| The slowest of 100 gateways with 520 KiB each, at 256 kbit/s and 600 ms. Its bytes alone take 16.6 s. | 20.5 s | 23.4 s | 22.3 s |
| The most that one moved, over its payload | 1.025 | 1.027 | 1.027 |
| The three archives' processors meanwhile | 8.6 s | 13.7 s | 14.4 s |
| The largest of those gateways, in the usual build | 28 MiB | 36 MiB | **43 MiB** |
| `remove` of a stolen laptop | 0.7 s | 7 s | 12 s |
| The rewrap, until no archive has a capsule due | 51 s | 327 s | 446 s |
| The admin's link for that, with the envelopes | 61 MB | 281 MB | 557 MB |
| Its processor, and its peak | 11 s, 109 MiB | 40 s, 199 MiB | 76 s, 292 MiB |
| A new laptop lists the stations, at 20 Mbit/s | 2.5 s, 2.1 MB | | 4.9 s, 4.3 MB |
| It lists one station's files | 2.0 s, 2.1 MB | | 3.8 s, 4.0 MB |
| It gets every station's last row | 80 s, 91 MB | | 158 s, 180 MB |
| Its processor for that | 47 s | | 99 s |
| A librarian's first round, and that read after it | 467 s; 62 s, 89 MB | | 624 s; 174 s, 247 MB |
| The largest archive's peak | 124 MiB | | 205 MiB |

Every gateway's backlog was replicated, and every read exited with 0 and gave the right number of lines. The rows themselves were not compared. We stopped year 5 after its theft, to spare the host.

An earlier build was played with four rows in the last file, where these have 48. Its storms took 20.1 s in year 0 and 23.2 s in year 10, and its rewrap of year ten 465 s and 420 MB.
Its last rows took 63 s and 82 MB in year 0, 209 s and 138 MB in year 1, and 166 s and 186 MB in year 10. Its `remove` in year ten took 37 s, while the admin was still granting envelopes.

**The drain's bytes do not age, and the reads do.** The last rows miss their aims of 30 s and 40 MB at every age, and cost twice as much in year ten. We did not find out why. By reading, a station that has had two gateways is read whole, and half of them have by then.
With a file a day that would cost far more than here. We had expected a librarian to spare it, but over so short a history it made the read dearer. Even year 0 takes more than the 65 MB of a mesh with no theft, probably since each capsule now comes with its rewrap.

**Envelopes.** The admin of year ten had 16,500 to grant, and stopped at 12,951, because generations whose minters are out get only half the room ([K70](bugs/K70-envelopes-beyond-their-room.md)). No read suffered, since all had been rewrapped.

**Computed.** At 5.1 kB each, 37 million capsules are 188 GB, or 21 hours of one laptop's 20 Mbit/s, and 7 hours of its processor. At the pace of this busy host they would take 42 hours.

## The churn alone

`ageing.py churn` was played with the usual build of `cc4c5210`, and the small build of `fda386bf`.

| A running gateway's peak, in MiB | Year 0 | Year 5 | Year 10 | After a theft |
|---|--:|--:|--:|--:|
| The small build, with one busy log at each station | 16.6 | 23.7 | 30.8 | 31.8 |
| The same, with two | | | **32.3** | **33.0** |
| The usual build | 24.2 | 31.5 | **37.7** | **38.1** |

The first run of the small build ended in year 8, when its admin took over a minute to start on the overloaded host. Years 8 to 10 are of a second run, which began there.

### A replacement: 468 bytes, against 500

It had come out as 468 or 617, and we took that for noise on the link. It is in the record. An admin who retires a gateway in the instant after its last batch names four more landmarks, at 37 bytes each.
That happened in 10 of 13 such runs. With five seconds between the two, all 13 runs gave 468, and the driver now waits so long. With a `sync` of the admin's instead, two of three gave 617.

| | Bytes |
|---|--:|
| Two signatures, the new key, and the last batch's hash: the floor for whole records | 192 |
| Two more landmarks, the name, and the rest of the two short forms | about 145 |
| The archive's heads, with the frame and TLS | about 66 |
| The gateway's heads in answer, with the same | 65 |

That log had 140 batches. One of a year has a further landmark, which by a sum makes **505**. Leaving out the gateway's answer would save 65, but that is how an archive learns what it has.

### A year's sleep: 307 kB, against 100

| The floor for a year of whole records | kB |
|---|--:|
| 1,153 signatures | 74 |
| 42 public keys of generations and laptops, of 1,216 bytes | 51 |
| 551 new machines' ids | 18 |
| One hash for each of 527 producers that leave | 17 |
| **Together** | **160** |

The rest is landmarks, names and positions. With two busy logs a year takes 401 kB. One of 19 years that were measured with one log took 481 kB, on the overloaded host, for no known reason.
So the aim needs gateways that skip records, and [that design](stubs.md) failed its attack.

## The simulator

After the last change to the roster, at `f0bc8c03`, these passed from seed 6,910,000: 3,000 of `--theft`, 300 of `--eclipse`, 200 of `--siege`, 60 of `--hiding` and 60 of `--starts`.
