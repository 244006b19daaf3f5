# An attack on 0.2.0

Status: current

A language model that had written none of them tried five mechanisms on real processes, on loopback, on a heavily loaded machine. This is no outside audit.
Its scripts drew their steps from a seed, and were too rough to keep. They found no loss, no leak and no wrong byte.

## What broke

| Find | Now |
|---|---|
| A log that two cards had gone on with has two listed files. To retract it by its own name also hid the other, with rows that only that had, and nothing said so. The reverse is refused. `412e7ab7` does the same (`twig1`). | `retract` names the other files that it hides. |
| In two of five runs, one `put --wait` exited with 1 during an upgrade, and said that its data was saved. By reading, a restart waits for a save, and not for its confirmation. | The limits say so. |
| `rows --gaps --json` spelled `time` with a `T`, and `until` with a space. We were told of this one. | Both have the `T`. |

## What held

Except for the standby's, each mesh had archives that only dial, and shares in its odd seeds.

| Mechanism | What was done | What was checked | Runs |
|---|---|---|---|
| [Side ends](two-disks-in-one-era.md), at `f0bc8c03` | Twelve logs of three priorities. Two images of one era were put back two or three times, and logs grew, were renamed and were emptied. The gateway was killed, and in one run replaced. | Every row came from a fresh `get -r`, a mirror that was kept throughout, `get` by each listed name on an old and a new laptop, `tail`, a running `tail --follow`, a pin with no link, `recover read` and the Python reader. `rows` had each once, with and without its cache, and when following. | 5, with 125 to 187 rows and 13 to 25 aside names |
| The same, with a librarian | A new laptop read twelve names, and five were retracted and restored. | Bytes, exit codes and whether it warned were as with `--from-batches`. Each undoing gave the earlier files. | 2 |
| [Orders' ends](ends-outlast-a-gateway.md), at `f0bc8c03` | 22 steps: setting, cancelling, replacing the gateway again and again, cancelling between a removal and its replacement, putting the laptop back, killing it, and killing or wiping an archive. | No cancelled order was in force at the end, and every other was. | 7 |
| [A waiting write](one-failure.md), at `0603049e` | Six writers on three gateways, with all four priorities and sizes from 40 bytes to 400 kB. Nine times, two of eight archives were killed or frozen together. Gateways were killed too. | A laptop read each confirmed write by name at once. At the end a new laptop read each by its id, with two archives dead and the gateways off. | 2, with 3,369 writes. None was wrong, refused or lost. The nine that failed had lost their own node. |
| Rewraps and the scrub, at `0603049e` | Two laptops were removed in a row, with fourteen kills of laptops and archives, one archive asleep, and flipped bits in two archives' keys and segments. There were four priorities, and a replaced gateway. | Every archive verified in the end. A new laptop read all 56 files with two archives off. The removed laptops' keys opened none of them on any disk, and the new one's opened all. | 1 |
| [A standby's lock](standby-and-diagnosis.md), at `f0bc8c03` | Two loops of `put` and `sync` ran beside a standby that fetched a fix of 6 MB. The standby was killed, and a second `run` was started beside it. | The fix passed its trial, and every file whose `put` had succeeded was read back. | 5 |

## Played again on later builds

| Build | Runs | Outcome |
|---|---|---|
| `07637784` | Two of side ends, both with a replaced gateway. Four of orders, now with twelve restatements, some of which left the gateway out and brought it back. One of waiting writes, with 2,275. One of rewraps, with no shares. | All held. The rosters ended alike. One removed laptop's keys had opened 46 files before its removal, and none after. |
| `7baebf76`, with the reads' one fetcher | Two of side ends, two with a librarian, and one of waiting writes, with 1,932. | All held, but for one false alarm of ours. |

**The false alarm.** One row was in no listed file, for any reader. Its file had been written whole, never grew, and was then overwritten. That is a documented fold: `ls` warned of it, `rows` had the row, and `0603049e` does the same.

## Not tried

- Forged rosters on real processes, and so the new weights under a flood. We only read that change.
- Slow or lossy links, power cuts, and hostile archives. The drain's changes act mostly among over 40 archives, and our meshes had at most eight.
- Side ends through S3, or for a guest.

By reading, the mailbag now keeps a removed gateway's cancellations for good, and they count towards its room of 1 MiB for each of 64 parts. We did not fill it.
