# The reader's parts

Status: current

**The problem.** `Reader` had 142 methods in 19 files, and each could reach all of its state and all of the node. It fetched batches by a
protocol of its own, beside the follower's. And a read held a row for every part of its file.

## Parts

Each is now a struct with private fields, and is lent only some of the host's four traits: [a table below](#what-each-part-is-lent)
lists them. They call each other directly, and only upwards in that list. The engine's `News` would not suit them, since a read is one task that waits for answers.

That did not make the crate shorter. With the pages below it grew from 10,137 lines to about 10,600: constructors and imports cost more than was saved by
sharing the coalescer with the roll call, and the code that opens objects with `recover read`.

## One way to catch up

A read asks every archive what it holds, and then fetches the batches that it lacks. The first step is the proof that the answer is whole, and the
follower has nothing like it. The second looks like the follower's own work, so we tried to leave it to that.

| | Tests of whole answers | `get` just after `put --wait`: median of 60, ms |
|---|---|---|
| The read fetches | 15 of 15 pass | 171, 170 |
| [It waits for the follower](../experiments/wait-for-follower/README.md) | 12 pass | 134, 134 |
| It fetches, and stops when the node says that the store has changed | 15 pass | 170, 171 |
| **It fetches, and looks every 5 ms at what is listed** | 15 pass | 136, 135 |

Each figure is one run, of a test build, at 50 ms from three idle archives.

Waiting fails under `--keep own`, where nothing follows; for what only archives that dial hold, since the follower fetches nothing through another archive;
and for a batch that has rotted on the laptop. From reading the code, and not measured: under `--keep all` it would wait for the bodies, and in a storm for the
rules that make the follower yield. To serve reads, the follower would need a second shelf, requests that are passed on, and a way round those rules. That is
the reader's fetch again, in a part that every archive runs. So `whole/fetch.rs`, `Runs`, `Batches` and `PassOn` stay.

We had guessed that waiting would be slower too. On an idle mesh it was quicker, since the follower has mostly asked before the read knows what it lacks.
So a read now takes whichever comes first. Our first try at that gained nothing, because the node's signal of a change comes later than the listing.

## What each part is lent

| Part | Does | Is lent |
|---|---|---|
| `Hedger` | Asks the next archive when one is silent or lies | A count of the bytes that arrive |
| `Locker` | Holds what is pinned | |
| `Keyring` | Holds the generations' keys | `KeyStore` |
| `Capsules`, `Ranges` | Fetch seeds, and proven ciphertext | `Network`; `Ranges` also `Store` |
| `Indexer` | Keeps the catalog up to date, and is the one way to it | `Store`, `KeyStore` |
| `Checker` | Says whether an answer is whole | `Network`, `Store`, `Logs` |
| `Opener` | Finds an object's key | `Store` |
| `Pins` | Fetches what is pinned | `Network`, `Store` |
| `KeyDuties` | Mints, grants, rewraps and hands out | `Network`, `KeyStore` |

## A long file

Parts now pass through the stitcher in order of offset, from an index. A route remembers each 1,024 of them by the marks at their two ends, and a read looks
a page up again when it gets there. Marks stand for the bytes, so any route between the two gives the same. A retraction in between would shift the bytes, so
the read compares what is cut out, and fails.

| The analyst's peak after `get` and `ls` of a file, MiB | 30,000 parts | Then 300,000 |
|---|---|---|
| Before (`27ae34f`, a release build) | 72 | 483 |
| After (a test build) | 39 | 45 |

`testing/drivers/reading.py --parts 6000 --files 8000 --large 256` shows no cost. These are medians of six runs, with their range, in seconds, on 8 cores of a busy machine.

| | Before (`27ae34f`) | After |
|---|---|---|
| A file of 6,000 parts | 0.76 (0.64 to 0.77) | 0.74 (0.66 to 0.76) |
| 8,000 files | 1.29 (1.26 to 1.32) | 1.26 (1.11 to 1.29) |
| 256 MiB | 1.29 (1.22 to 1.34) | 1.23 (1.20 to 1.30) |
