# Gathering rows: hold them at the end of the outbox, and replace them with one rename

Status: current

**The problem.** A logger writes a row every 15 minutes, and each became an object. One row hardly compresses, and its
object costs about as much as it does. But a row must be durable at once, for the logger may truncate its file, and a
gateway cannot open what it has sealed. These options were reasoned through; only the last was built.

| | Fails when |
|---|---|
| Wait, and save rows only when the link returns | The logger truncates or deletes its file meanwhile. |
| Keep the rows in memory too | The power is cut. And a running gateway's memory would hold its past. |
| Save as ever, and have the publisher skip what a later part covers | The log gets holes, and readers take a hole for a loss. |
| A second log with no positions, moved into the outbox if need be | A restored image moves the same objects again, to other positions, and they count twice. The move is two commits. |
| **The held rows are the outbox's newest log** | Chosen. They have their positions from the start, so `ls`, `status` and rot work as ever. Gathering renames another file over that log. Giving up is one record. |

**Its price** is that it is all or nothing. If one file has lost its held rows, all files' go one by one, as they always
did. And any other save ends the hold, so a site that takes a photograph every hour gathers four rows at a time.

**Measured.** 96 real TOA5 rows, 19,051 bytes, logged one at a time with no link, and then `sync`: 7,875 bytes sent and
received, against 8,081 for the same file saved with `put` on another gateway. That is 0.97, where 1.3 was wanted. It is
one run on loopback, in bytes above TCP, and both include a handshake and a capsule. `answers/gathering.rs` repeats it.

**A wrong guess.** We meant to hold only the rows after the first, so that the publisher would have something to dial
for. That row's capsule, from an earlier process, would have cost 2.5 kB: a third of the day.

**Since mended,** by a note for which room is set aside. If the card is too full even to record that rows were let go, a restart holds them again. Gathering them after
they were sent then forks the log. Nothing is lost, but a read may warn of a conflict.

## A file that is renamed

A file grew and was renamed between two scans, and a `sync` then had its held rows gathered. The part took the file's present name, so until
the next scan that name read without its last row, which it had never lacked. And the old name lost for good rows that had been saved under it.

| | |
|---|---|
| Scan before gathering, and take the new rows along | Mends the new name, and not the old. |
| Do not gather a renamed file | A logger that rotates daily, offline, would send every row alone. |
| **Gather under the name that the rows were saved under** | Chosen. Gathering then changes what no name reads as. |

A rename now ends the hold, and costs one part with no bytes. Cursors have only hashes of names, so rows go ungathered if the rename came while no process ran.

## Live rows

With the link up, each scan sent its rows at once: a batch, three receipts and a label for 40 bytes.

| | |
|---|---|
| Scan less often | Rows are not durable until the scan, and a lone row waits too. |
| Hold every row for a minute | An alarm that comes once a month waits for nothing. |
| Hold until the rows are worth sending | A slow logger's rows wait without bound. |
| **Hold for a minute after rows have left** | Chosen, and the only one built. It is Nagle's rule with a clock. |

The watcher tells the publisher not to ask for held rows for a while, and the rest is the holding above. The wait is the flag less one
scan's pause, since a row may have waited that long to be seen. A sync ends it for as long as it lacks its objects' positions. Ending it
once, when the sync begins, would not do: the next row could be held before the sync has looked again.

| A row of 40 B a second for ten minutes: 24,000 B | TCP payload | Packets | With their headers | Written to the card |
|---|--:|--:|--:|--:|
| Each scan's rows at once | 92,543 | 732 | 130,607 | 1.90 MB |
| Gathered | 9,908 | 74 | **13,756** | 1.87 MB |

That is one run each, in a network namespace with an MTU of 1,500, counting the gateway's packets both ways. A sending costs about a
kilobyte besides its rows, so a logger that writes less than that in a minute still pays more than its bytes. A row every 15 minutes
gains nothing unless the flag is longer than that.

A later run, with rows of random digits that compress less, cost 19,836 B in 102 packets, headers included.

## The card and the battery

One row that leaves at once takes three fsyncs: the outbox's log, its note of how far saves reach, and the store's copy. The cursors of
[the watcher](watched-folder.md) had already lost theirs. The aim is 16 kB and three fsyncs for a row, and one wake in five seconds when idle.

An idle gateway woke five times a second. It looked at its slow deadlines each second, which asked for a lazy commit, and the runtime
wakes two or three times on its way to each timer. We could have listed the states in which nothing is pending, but one that was
forgotten would hang silently. Instead the pause is a quarter of the time since anything happened, between a second and two minutes. So
no deadline needs to be known, and none is late by more than a quarter. Our first version counted a finished job as something happening,
and looking starts a job, so it never slept.

Two more timers went: alerts are looked at after each scan, and the roster's spare copy is retried only after a failure.

That was first measured on the main thread alone, and with rows that all left at once. `testing/drivers/card_and_battery.py` counts every thread, and
uses the default settings. It showed that neither aim had been met.

| | Before, over 4 minutes | After, over 4 minutes | After, over 10 |
|---|--:|--:|--:|
| A row every 6 s: kB, and fsyncs | 17.5, 2.9 | 16.3, 3.0 | 16.0, 2.9 |
| The same, each sent at once | 18.0, 3.0 | 16.7, 3.0 | 16.5, 3.0 |
| A row every 30 s | 39, 6.0 | **40, 6.0** | **46, 6.2** |
| A row every 60 s (before, every 80 s) | 34, 5.0 | **18, 3.0** | **21, 3.2** |
| Wakes in five seconds, watching no folder | 1.83 | 0.94 | 0.35 |
| The same, with a folder | 8.38 | **2.04** | **1.39** |

Each is one run, on a busy machine, on ext4 with no journal, where `write_bytes` counts the file system's own blocks too. Wakes were counted from one minute after
the last save, and in the last column from eight. The runs before began 10 s after a sync, and the others 60 s after.

**A row that came alone was held alone.** Each sending begins a new hold, so rows that were 55 to 110 s apart could each fall into the last one's. That made
them late, and doubled their fsyncs. A row now leaves at once if none has come for as long as a hold lasts.

**A gathering costs nine fsyncs,** and a held row two, so the aim is met only from nine rows a minute. One of the nine could go if the shorter log's reach were noted
before the rename. But after a power cut there, rot in the last held row would pass for a tear. A lone row dirties five pages: the log, the reach, the store,
the released position and the watcher's cursor. Not writing the last two would make a killed gateway forget what it had sent.

**The scan.** It took a timer, which costs two or three wakes, two turns on another thread, and a look at the alerts.

| | |
|---|---|
| Scan less often while nothing changes | A row would wait longer to be saved, and its logger may truncate the file. Not built. |
| Let inotify say when to scan | It misses memory maps, hard links and shares, and works only on Linux. Not built. |
| **Give the watcher a thread, and let it sleep there** | Chosen. A scan that finds nothing is one wake, and the tracker is no longer passed between threads. |

The scans alone are now the whole allowance, so only a longer `--watch-interval` can meet it. The thread is one of the gateway's four. The checks of the budget and of the
folder lost their timers too, and wait for the engine's next tick.
