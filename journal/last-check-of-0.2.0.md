# The last check of 0.2.0

Status: a record of runs

A language model that wrote none of the program listed its promises, recorded what clients sent and got back while machines failed, and judged the records.
That is one of the project's own checks, and no outside audit. Each seed was new, and was played once.

FROZEN

## The finds

| Id | Seed | What happened | State |
|---|---|---|---|
| `last1` | 72005 | A log of 24 undated rows was sent, grew, and was rotated, and then the card was wiped. Those rows were listed in two files with no warning (P58). `412e7ab7` had warned. | Mended, and its script is settled |
| `last2` | 72006 | `diagnose` failed on a gateway whose clock was over a week ahead (P29). | Mended, and its script is settled |
| `last3` | 72011 | `drain --wait` never ended, and `remove` refused, although four other archives had every batch of the one that was leaving (P27). | LAST3 |

**The cause of `last3`.** The laptop asks the archives that stay to show the last batch of each of the leaving archive's runs, and notes who has shown which batch. It does not note in which run.
If the log has forked, it then takes whichever run over that position begins latest, which may be the other side. It traces that back to a batch that no archive has, and waits for copies of it.
Our first guess was a batch that only the leaving archive had, but the Python reader found none on the kept disks. The first script missed the bug, because its lost file was large, and so went into another priority's log.
The wrong side's past could also pass for a copy of the right side's. That would let a removal through too soon, and we did not try to show it.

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

[The list](../testing/recorded/PROMISES.md) has fourteen new rows: P139, P140, P154, P155, P160 to P165, and P170 to P173.

- **The storm.** In the healed mesh, a third of the archives are killed, paused or cut off. Every gateway saves with no link and loses power, all come back at once, and three in ten lose it again. Each must drain, and reads must be certain.
  It comes after the healing because only then does no earlier fault excuse a refusal. `--dark` also keeps a third dark during the other faults, where some refusals are excused.
- **`rows`,** on a logger that rotates and overwrites dated rows, whose files are also copied. **JPEGs** of many settings, some of them cut short.
- **The office.** One release crashes on one gateway, and is stopped on another. A replacement takes over an order, three gateways are diagnosed, and an archive is retired with its will.
- **Two scripts that are too long for the suite.** One has each of the six earlier releases build a mesh with a backlog, and upgrades it. The other waits for a librarian to appoint itself, for which we had found no test.

We also shut a gateway in with one archive for 100 s, to judge the 90 s check of the roster (P80). The gateway stopped publishing after 9 s, so the story would have passed with no such check. We deleted it. That promise needs an archive that lies, which other tests have.

## The runs before the freeze

The host had 32 cores, and a load of 90 to 420. "First" and "second" are [the two recordings](../testing/recorded/README.md).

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
R18

## What was not checked

- FLEET
- The release builds had no link-time optimisation, and the earlier releases were test builds. All ran on x86-64 Linux.
- The storms had 300 to 700 small files. Where a seed draws no power cuts, its gateways have no disks of their own, and are only killed.
- No trial ran for the hour that it takes to pass, so no recording has a proved release, a standby or a change of protocol.
- The recordings cannot see who holds a seat, or judge the 90 s check, the scrub's rate, or the bytes that a rewrap moves. They allow a failover 30 s. [Other tests](../testing/recorded/PROMISES.md#rows-that-the-recorded-check-does-not-judge) have most of those.
- `rows` was judged on one kind of CSV, with no header. `--follow`, `--gaps`, `--last`, Parquet and `close` were not recorded.
- A pass of the first recording does not mean that every read was answered. During the faults, a refusal is excused wherever a quorum or every holder may have been out of reach.
