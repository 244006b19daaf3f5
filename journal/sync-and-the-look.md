# What a sync waits for

Status: replaced in part by [confirming](confirming.md), by which `sync` exits with 3 if it could not look or save

`sync` exited 0 although something that the logger had written before it was unsent. A look was one round, which cannot save
a photograph. A look that hung or failed was taken for one that had ended. A stand-in made none, and did not say so.

## When a look is over

Only the chosen option was measured. The others were argued.

| Option | Verdict |
|---|---|
| Always make two rounds | Every sync takes a second more. An empty log, or 200 databases, need more than two. |
| Go on until nothing is unsaved | An unended row, or a file that never rests, hangs the sync. |
| Take an old modification time for stillness | A gateway's clock can be years out. |
| **Ask each round what it has left** | Chosen. Another round follows only if stillness could have a file saved, or the rounds are still working through files that have not changed. Three seconds is the longest that any rule asks a file to pause, short of being finished, so a file that has not paused by then has changed since. |

A hang is told by 15 seconds with no answer, and not by how long the look takes. So a large folder does not fail a sync.

These are medians of seven syncs, with the range, in a test build on loopback, on a busy machine with 32 cores.

| What is new | Before, ms | After, ms | Bytes sent, before and after |
|---|---|---|---|
| Nothing, but an old unended row | 13 (11 to 32) | 21 (13 to 53) | 158 |
| A `put` | 13 (12 to 26) | 23 (14 to 35) | 454, 459 |
| A row, and half of the next | 22 (18 to 50) | 27 (22 to 34) | 597, 602 |
| A photograph | 19, without it | 1,026 (1,023 to 1,027) | 584, 589 |

The two builds ran one after the other, under differing load, so this does not resolve a few milliseconds.

## With the node stopped

| Option | Verdict |
|---|---|
| The stand-in looks, by `config.toml` | `run` may have had `--watch-ignore` as a flag, and a file that is sent cannot be called back. |
| `run` stores its patterns | That is a new stored format, and an older `run` would leave it stale. |
| `sync` fails | It breaks every script that sends a stopped gateway's backlog. |
| **`sync` says that it has not looked** | Chosen, with `not_looked` in its JSON. If a `run` has begun by its end, it waits for that, and syncs again. |

## Wrong guesses

- **That a starting node served `sync` before its watcher had registered.** The watcher registers before the socket is made,
  unless it cannot open its cursors. The other way in is a stand-in that serves the `sync` while `run` waits for the folder.
- **That a round which saves nothing shows that no more can be saved.** Of 200 databases, 96 were sent. The fourth round
  spent its 32 snapshots on checking the first 32 again. Such a check now counts as progress.
- **That every `watch_unsaved` should fail a sync.** A file that is saved and cannot be deleted raises it too.

- **That a file which cannot be saved should fail a sync.** We built that first. Two older tests then had to change, since they
  needed exit 0 beside a hung folder or a refused name, and users' scripts would have had to change as they did. One stray link,
  or a card's `lost+found`, would fail every sync until someone drove there. A modem's hook that tries until `sync` succeeds would
  keep the radio up, and no further try can help. So the exit code still speaks of what is saved. The cause is printed, is
  `not_saved` in the JSON, and reaches the office as an alert. The two tests are as they were.

## Attacked

A language model that had not written this tried it on real processes for half an hour. It found no lost, cut or repeated row, and three faults.

| Fault | Cause | Now |
|---|---|---|
| Beside a camera that adds 300 files a second, ten syncs of ten ran out of 45 s. | Any round that left new files for the next began every request's wait again. | Such files are newer than a request for which all were seen. Five syncs took 4.3 to 5.6 s. A sync still waits if no round ever catches up. |
| In a folder of over 1,024 files, an unended row got no remark. | Its cursor was resting, and only those that are awake were counted. | A resting cursor keeps that fact. |
| An idle database of 20 MB, open in WAL mode, was called "still being written". | It waits for the allowance of snapshots, which is a stated limit. | The remark names both causes. The wait stays. |

The same tester tried the other changes of that day. 285 random corruptions of a key log overwrote no intact record. 175 runs of `verify`, among 54 kills and 21 removals, raised no false alarm; eleven more exited 1, probably as their node was killed.
A laptop's `sync` with pins never failed wrongly on 1 to 12 archives, with up to a third dark. None of 110 orders ran twice.
It also saw that an offline `verify` tells of a damaged note or handout only once, and then exits 0 though nothing has repaired it.
