# Packing a logger's rows as columns, and doing it unasked

Status: current

**The problem.** Radio bytes are the bill and the wait. On real logger files the first release sent 1.08 IP bytes for
each byte saved, where rsync sent a fifth to a third. Ciphertext does not compress, so only the gateway can. The first
release had `--compress`, off by default, which saved `level.csv` as `level.csv.gz`. It changed names, spoilt range
reads, worked only in a watched folder, and reached a third. A user who counted bytes should have chosen rsync.

**The choice.** Every object is packed, in blocks of 128 KiB that are read alone. A gateway tries [columns](../docs/PACKING.md)
and zstd at level 19, and keeps the smaller. A laptop uses zstd at level 3. `--no-compress` turns it off.

## How small

Times smaller, for objects of 29 kB, by `crates/pack/examples/measure.rs`. The first three columns of figures are from a
prototype in Python, on other samples of the same files.

| | gzip 6 | Columns, then `pco` | Columns, differences, then zstd | zstd 19 | **Ours** | Ours with mixing |
|---|--:|--:|--:|--:|--:|--:|
| Schwingbach CSV | 3.5 | 5.5 | 5.4 | 3.98 | **7.21** | 7.55 |
| Campbell TOA5 | 3.1 | 4.8 | 5.0 | 3.58 | **6.75** | 6.94 |
| USGS, with tabs | 11.6 | 40 | 59 | 19.1 | **59.7** | 58.7 |
| USGS, as JSON lines | 15.9 | 38 | 57 | 25.5 | **57.9** | 56.9 |
| These and 9 more that were looked at: geometric mean | | | | 7.41 | **15.3** | 15.7 |
| **16 that were held back** | | | | 5.53 | **10.5** | 11.0 |

The other files are those that PyPI's `spotpy`, `brightwind`, `pvlib`, `pvanalytics`, `seabird` and
`solarforecastarbiter` ship: CTD casts, a lidar, BSRN's two-line records, inverters, JSON on one line. They were split
before any code was written, and nothing was tuned on those held back. Of those, the least gain on zstd 19 was 1.2 times, and
the most 2.8. No object was larger than with zstd 19, and none can be. Some held back come from the same makers as
some that were looked at, and a few are a model's output and not a logger's.

| An object of | 100 B | 2 kB | 29 kB | 1 MB |
|---|--:|--:|--:|--:|
| Schwingbach: zstd 19; ours | 1.69; 1.75 | 3.2; 4.2 | 4.0; 7.2 | 4.3; 7.5 |
| TOA5 | 1.52; 1.55 | 3.0; 3.6 | 3.6; 6.8 | 3.7; 7.1 |

(Objects end with a row, so those "of 100 B" have about 200.) Large objects gain little from their size, which is why
blocks cost so little.

**Where the gain is.** Differences and zstd reach 5, which the wire's 8% would have made a near miss. The rest is from
what loggers' digits really are:

- `63.61666667` is a mean of twelve readings, so a column counts in 1,200ths, and prints the rest by rule.
- `1007.6833330000001` is that, one double off. It costs about a bit to say which way.
- A Campbell keeps four digits, so after 7.999 comes 8.00. Errors are counted in the values that can occur.
- Two anemometers on one mast move together. The packer fits each column to its neighbours by least squares, and sends
  the weights. The reader only multiplies.

**There is no calendar in the format.** A date is a few columns. Minutes go round at 60, and the same least squares finds
that hours go up when minutes go down. That costs a few dozen bytes a block, and serves every order of date, which a list
of patterns never would. Nor are there lines or delimiters: a column lists what may follow it. So JSON on one line,
records of two lines, messages and blocks that begin in mid-row need nothing of their own.

**What it misses.** Digits glued together in fixed columns (TMY2) gain 1.1 times on zstd. Sensors with a step such as
0.3519913 gain 1.4. Those two are where mixing wins most, by 13% and 10%.

## The rival: context mixing

`experiments/compression/mixing.patch` keeps the same columns, and codes each bit of each value by a mixer of four bell
curves and five counts. The prototype had promised 7.1 and 6.9 against 5.4 and 5.0, so mixing looked worth 30%. That was a
wrong guess about the cause: nearly all of it was the prediction from neighbours, and the digits, which a fast coder can use too.

| MB/s on one quiet core | Packing | Reading back | Smaller than ours by |
|---|--:|--:|--:|
| Ours: Schwingbach; TOA5 | 2.5; 2.8 | 132; 134 | |
| Mixing | 1.1; 1.2 | 5; 5 | 5%; 3% |

An earlier run of ours on the same machine gave 2.0, and 114. Rows of many short numbers read back more slowly: 10 of the
16 files that were held back missed 100 MB/s, and the slowest made 58. Packing includes zstd 19, and the check.

Mixing would spare this fleet about 5% of $32,000 a year. It would turn the two minutes that a core takes to read one gateway's year
(14.6 GB) into about an hour, and would need its floats made into integers that every machine agrees on, for ever. It lost.

## On the radio

`testing/drivers/compare_bytes.py`: 20 files of 29 kB over 256 kbit/s and 600 ms, on packet links. IP bytes for each raw
byte, the median of three turns; no turn was more than 15% from it, or 5% in the first two columns. The peers keep one copy, and
only restic encrypts.

| | Schwingbach | TOA5 | USGS, tabs | USGS, JSON |
|---|--:|--:|--:|--:|
| **blindmesh** | **0.160** | **0.179** | **0.030** | **0.031** |
| rsync 3.5, zstd 19 | 0.261 | 0.317 | 0.063 | 0.042 |
| restic 0.14, `max` | 0.320 | 0.373 | 0.100 | 0.077 |
| mosquitto bridge | 1.076 | 1.076 | 1.076 | 1.075 |
| The same, each file through zstd 19 | 0.272 | 0.333 | 0.059 | 0.043 |

The whole fleet, on 8 quiet cores and packet links, one run each. The storms had 500,000 objects of history and not 2 million,
for want of disk.

| | p99 over floor | Link bytes | A gateway's memory, MiB |
|---|--:|--:|--:|
| `storm`, random bytes | 1.12 | 1.095 | 25.7 |
| `storm-sensor` | 0.272 | 0.174 | 30.2 |
| The same, on a later commit, with a smaller packer | 0.269 | 0.174 | 28.6 |
| `readings`, random bytes (it was 2.19 and 2.22) | 1.77 | 1.79 | 26.5 |

## Fewer bytes of our own

We added 161 bytes to each object, which for a single reading is most of the bill. Now it is about 99.

| | Spares | |
|---|--:|---|
| Small objects' ids stay off the radio | 32 | The archive hashes the bodies anyway. It puts the ids back, and then checks the signature. Wrong bodies now look like a wrong signature, so a resumed upload, whose start may be another's, still carries them. |
| Suite 3 | 16 | A tag of keyed BLAKE3 commits to its key, so it is the commitment too. |
| A label's short check, and shorter time | 14 | |

The first plan had a flag in the label for suite 3. Then an archive or a gateway, which opens no label, could not have
listed an object's length. So the size implies the suite instead. It first went up to 8 KiB, but the second hash made
saving objects of 4 kB take 70% longer, to spare 0.4% of their bytes. It stops at 1 KiB.

## What it costs

`put --tar -` into a running node, on 8 quiet cores, in turn with the first release. Seconds, by the median of five. The
difference includes whatever else has changed since, such as a gateway wiping what it frees.

| Random bytes, on a gateway | First release | Now | |
|---|--:|--:|--:|
| 200,000 of 200 B | 1.56 | 1.69 | +9% |
| 40,000 of 4 kB | 0.66 | 0.68 | +4% |
| 10,000 of 29 kB | 0.68 | 0.70 | +3% |
| 30 of 12 MB | 0.83 | 0.91 | +10% |

They take no byte more: a block that does not shrink has no header, and an object with no packed block has no index. A
sample of at most 512 bytes tells that a block is not worth trying. The first attempt was +13%, +73%, +3% and +33%,
from suite 3 and from a buffer that grew by doubling. A laptop saves rows at 100 MB/s, and makes them 3 times smaller where a
gateway makes them 6.5; a gateway saves them at 2 MB/s.

`flood`, at a quarter of its size, drained more slowly than with the first release, in two turns each: a p99 of 3.28 and
3.34 s against 2.48 and 2.47. A gateway's memory was 31.5 and 32.6 MiB against 26.6. Those are misses. They span every change
since that release; random objects are never packed, and the drain hashes no more than it did, but the cause has not been found.

Two surprises. Making a zstd context runs `cpuid`, which a virtual machine traps: that was 5% of reading back, so
threads keep their contexts. But a kept context holds plaintext, and zstd's `malloc` is not the allocator that a gateway wipes. So
zstd uses ours, and a gateway frees its contexts after each block; the scan of a running gateway's memory fails without that.
And the first packer took a gateway to 32.4 MiB on a file of single digits. Smaller cells, and running the two methods one
after the other, brought that to 24.4.

## What it gives away

Given one day with 5 mm of rain and one dry day, how often is the wet one's object longer? A coin gets 0.50.
By `experiments/compression/leak.py`, and `measure.py` for gzip.

| | Plain | gzip | Packed |
|---|--:|--:|--:|
| Rows as published | 0.71 | 0.79 | 0.86 |
| Fixed columns | 0.50 | 0.75 | 0.89 |

The better the packing, the more its size says. For river gauges the weather is no secret, and $150,000 a year is real, so
it is on, and the [threat model](../docs/THREAT_MODEL.md#what-packed-sizes-give-away) says when to turn it off. Padding
to Padmé's sizes cost 2 to 3% in the prototype, and hid almost nothing. A dictionary gained 8%, and would be plaintext on a
gateway's disk.

## Trusting it

A fault in a packer loses data for good, so every block is unpacked and compared before it is saved, and zstd or the
plaintext stands behind it. The packer guesses, in floats, and may change. The reader is in integers, and may not. The
Python reader and the Rust one agreed on all of 6,000 random tables and streams, of which they accepted 3,525; forty are
frozen as vectors. The vectors also pass on 32-bit ARM, under qemu.
