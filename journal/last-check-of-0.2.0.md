# The last check of 0.2.0

Status: a record of runs

A language model that wrote none of the program listed its promises, recorded what clients sent and got back while machines failed, and judged the records.
That is one of the project's own checks, and no outside audit. Each seed was new, and was played once, but for one that was played again in search of its bug.

## On the frozen code

The program was a release build of `71aec974`. One change came afterwards, and was not recorded: a gateway no longer trims its heap. So the memory that these runs saw (P111) may be lower than the release's, for which `heap1` is open.
"First" and "second" are [the two recordings](../testing/recorded/README.md). The host had 32 cores, and ran the whole suite meanwhile.

**None of these runs had a breach, but [the one at the brief's size](#at-the-briefs-size) had two.** `last4`, below, was seen shortly before the freeze, and is not mended.

| Seed | Recording | Archives | Copies | Writes; reads | Faults | In the storm: archives dark; gateways drained; of those, with a real power cut; time |
|---|---|--:|---|---|--:|---|
| 72201 | First, `--dark` | 9 | All | 3,974; 2,227 | 177 | 3; 22 of 22; 0; 5.1 s |
| 72202 | First | 10 | 5 | 3,879; 1,889 | 219 | 3; 20 of 20; 15; 9.5 s |
| 72203 | First, `--dark`, on packets | 12 | 6 | 4,542; 1,077 | 216 | 4; 36 of 36; 0; 14.0 s |
| 72204 | Second | 9 | All | | 118 | |
| 72205 | Second | 9 | 4 | | 110 | |
| 72206 | First | 7 | All | 3,832; 1,593 | 178 | 2; 22 of 22; 15; 9.4 s |
| 72207 | First, `--dark` | 9 | 4 | 3,514; 2,003 | 154 | 3; 20 of 20; 16; 5.6 s |
| 72212 | First, `--dark` | 9 | All | 3,575; 3,391 | 171 | 3; 18 of 18; 16; 9.0 s |
| 72213 | First, `--dark` | 9 | 4 | 4,202; 2,090 | 179 | 3; 20 of 20; 15; 4.9 s |
| 72018, again | First | 9 | 4 | 3,665; 2,825 | 187 | 3; 22 of 22; 0; 9.6 s |

The seeds 72212 and 72213 were the next two that draw power cuts. The times are no benchmark.

**Earlier releases.** Each of the six built a mesh with history, a removed laptop and a backlog, which was then killed and upgraded. With two of its six archives off, the backlog drained, and an old and a new laptop read all 456 files.
Every archive then verified, and the phrase gave every file back.

**The librarian** appointed itself after five minutes, with two of six archives off, and listings were the same with it as without.

## At the brief's size

Seed 72113 had 416 gateways to begin with, 30 archives of which ten were dark, 8 laptops and no shares. It ran on a quiet machine with 32 cores, with a release build of `71aec974` that had LTO.
**It did not finish.** Our limit of 740 s stopped it in its last phase, after 6,883 writes, 1,982 reads and 694 faults. In its storm all 422 gateways drained in 27.4 s, beside 1,010 reads. It met the known issue `K67` once, and had two breaches.

- One `sync` said that every archive had lost data. That is [`last5`](bugs/last5-told-that-every-archive-lost-data.md), which is open.
- Both trials of a release ended with "could not be started". We infer that the launcher refused, as it must, to run as root a program below a folder that its group can write: the recording lay in a tree from `git archive`, whose folders are so.
  We did not confirm that. The same seed, with no LTO and in another folder, started its first trial.

## The finds

| Id | Seed | What happened | State |
|---|---|---|---|
| `last1` | 72005 | A log of 24 undated rows was sent, grew, and was rotated, and then the card was wiped. Those rows were listed in two files with no warning (P58). `412e7ab7` had warned. | Mended, and its script is settled |
| `last2` | 72006 | `diagnose` failed on a gateway whose clock was over a week ahead (P29). | Mended, and its script is settled |
| `last3` | 72011 | `drain --wait` never ended, and `remove` refused, although four other archives had every batch of the one that was leaving (P27). | Mended, and its script is settled |
| [`last4`](bugs/last4-laptops-keep-another-digest.md) | 72018 | With shares, two running laptops kept another digest of the objects than the archives, though they listed all of them (P21). | **Open,** with no script and no known cause |

**The cause of `last3`.** The laptop asks the archives that stay to show the last batch of each of the leaving archive's runs. It noted who had shown which batch, and not in which run.
In a log that had forked, it then took whichever run over that position began latest, which was the other side. It traced that back to a batch that no archive had, and waited for copies of it.
Our first guess was a batch that only the leaving archive had, but the Python reader found none on the kept disks. The first script missed the bug, because its lost file was large, and so went into another priority's log.
The wrong side's past could also have passed for a copy of the right side's. That would have let a removal through too soon, and we did not try to show it.

**One count is too high, on the safe side.** With only two archives in reach, each reported up to 4.5% more objects than there were, all of them as below three.
By our reading of the code, it takes two other archives' word to count once an object that is in two batches. That is now listed as a limit of P13.

## Where the judges were wrong

Each check was replaced, and has forgeries that it must catch.

| Seed | The old verdict | Why it was wrong | The check now |
|---|---|---|---|
| 71408 | S3 could not connect, over 5 s after its laptop's `run` was launched. | `run` waits for the commands that have its folder, as documented. In three tries it was up within 0.03 s of their end, and later commands did not hold it up. | The 5 s count from the end of a command for which the log says that `run` waits. That excuses only a connection that is refused. |
| 71415 | Files in `.suspect/` were never saved under those names. | `get -r` moves suspect copies there, as documented. | Each must have bytes that the stolen gateway saved under that name, after its last trusted write. |
| 72010 | "Waiting for another command" is a warning with no cause. | It says nothing of the answer, and was true. | It needs a laptop with no node, another read beside it, and an end within 30 s. |

Both of the older seeds also broke P111, as test builds do. No release build in these runs did.

## What was added to the check

[The list](../docs/PROMISES.md) has fourteen new rows: P139, P140, P154, P155, P160 to P165, and P170 to P173.

- **The storm.** In the healed mesh, a third of the archives are killed, paused or cut off. Every gateway saves with no link and loses power, all come back at once, and three in ten lose it again. Each must drain, and reads must be certain.
  It comes after the healing because only then does no earlier fault excuse a refusal. `--dark` also keeps a third dark during the other faults, where some refusals are excused.
- **`rows`,** on a logger that rotates and overwrites dated rows, whose files are also copied. **JPEGs** of many settings, some of them cut short.
- **The office.** One release crashes on one gateway, and is stopped on another. A replacement takes over an order, three gateways are diagnosed, and an archive is retired with its will.
- **Two scripts that are too long for the suite.** One has each of the six earlier releases build a mesh with a backlog, and upgrades it. The other waits for a librarian to appoint itself, for which we had found no test.

We also shut a gateway in with one archive for 100 s, to judge the 90 s check of the roster (P80). The gateway stopped publishing after 9 s, so the story would have passed with no such check. We deleted it. That promise needs an archive that lies, which other tests have.

## The runs before the freeze

The host had 32 cores, and a load of 20 to 440.

| Seed | Build | Recording | Archives | Copies | Faults | Outcome |
|---|---|---|--:|---|--:|---|
| 72001 | A test build from before `0603049e` | First, with none of the additions | 7 | All | 137 | Only P111 |
| 72002, 72003 | `0603049e` | First, `--dark` | 9, 15 | All | 85, 160 | Faults of the new recorder. It did not expect the file that a trial saves, and once made the wrong process crash. 72003 was stopped. |
| 72004 | `0603049e` | First, `--dark`, on packets, with 64 gateways and 8 laptops | 15 | All | 231 | No breach, once the new check of `.suspect/` allowed for `--trust-nothing` |
| 72005 | `0603049e` | First | 10 | 5 | 202 | **`last1`.** One paused archive also died of SIGHUP, just as the shell that had started the run ended. |
| 72006 | `0603049e` | First, `--dark`, on packets | 12 | 5 | 99 | **`last2`** |
| 72007, 72008 | `0603049e` | First, `--dark` | 9, 12 | All, 4 | 183, 156 | No breach |
| 72009 | `0603049e` | First | 7 | All | 194 | No breach |
| 72010 | `0603049e` | Second | 9 | All | 112 | The judge was wrong |
| 72011 | `0603049e` | Second | 9 | 4 | 120 | **`last3`** |
| 72012 | A test build of `f0bc8c03` | First, `--dark` | 9 | 4 | 157 | Only P111 |
| 72013 | The same | Second | 9 | 4 | 118 | No breach |
| 72014, 72017 | `07637784` | First, `--dark`, the latter on packets | 9, 12 | All | 159, 169 | No breach |
| 72015 | `07637784` | First | 10 | 5 | 187 | No breach |
| 72016 | `07637784` | Second | 9 | All | 118 | No breach |
| 72018 | `07637784` | First | 9 | 4 | 151 | **`last4`.** It was stopped after its third wait for calm. |

## What was not checked

- No run of the brief's size has finished, and none had shares. The largest that finished had 64 gateways and 15 archives, before the freeze.
- The other release builds had no link-time optimisation, and the earlier releases were test builds. All ran on x86-64 Linux.
- Each storm had only a few hundred small files. A gateway with no disk of its own is only killed, and none has one where a seed draws no power cuts.
- No trial ran for the hour that it takes to pass, so no recording has a proved release, a standby or a change of protocol.
- The recordings cannot see who holds a seat, or judge the 90 s check, the scrub's rate, or the bytes that a rewrap moves. They allow a failover 30 s. [Other tests](../docs/PROMISES.md#rows-that-the-recorded-check-does-not-judge) have most of those.
- `rows` was judged on one kind of CSV, with no header. `--follow`, `--gaps`, `--last`, Parquet and `close` were not recorded.
- A pass of the first recording does not mean that every read was answered. During the faults, a refusal is excused wherever a quorum or every holder may have been out of reach.
