# Reading fast

Status: replaced in part by [the reader's parts](reader-parts.md), for a file of many parts

**The problem.** At 50 ms from the archives, a 1 MB file of 17,500 rows took 59 s, 21,900 small files 38 s, and a gibibyte 19 s.
All three were one number: a read kept 16 queries on their way (32 files under `-r`), whatever they were for. 17,500 rows over 16
is 1,094 round trips, or 55 s.

## What we did

- **Ranges and capsules share queries.** Each part of a read still asks for its own bytes, and a gatherer sends together whatever
  is asked within a millisecond. That serves a file's parts, a folder's files, a pin and parallel S3 requests alike.
- **Many files go through one pipeline,** so that a folder has one window, in the order in which it is written.
- **The window follows the link:** three round trips' worth of what was delivered, between 2 and 48 MiB. The most is [now 16](flaky-convergence.md#finding-the-causes).
- **Each archive is asked as much as it answers.** Sharing by the count of open queries would put a third of the window on a home server.

The rivals were argued and not built. A fixed window of 48 MiB is 25 minutes of queue on a radio. Having the archives stream whole
batches would save the 95 bytes that name each range, but sends the neighbours that nobody asked for. Joining a file's parts on an
analyst, and publishing the result, would make every later read cheap, but it doubles the data and gives a second author to a file.

## Figures

`testing/drivers/reading.py`, on 8 cores with nothing else running, with a fresh analyst for each read. Three runs, but one of
*before* and of the plain server's small files. The plain server is `rclone serve s3` 1.75, read by curl with 32 connections.

| In seconds | Before | Now | Target | Plain S3 |
|---|---|---|---|---|
| A 1 MB file of 17,500 parts | 59 | 1.25, 1.54, 1.58 | 2 | 0.12, as one object |
| `get -r` of 21,900 small files | 38 | 3.47, 3.50, 3.50 | 5 | 38 |
| 1 GiB in one stream | 19.2 | **4.68**, 2.85, 2.96 | 3.58 (300 MB/s) | 3.28, 2.69, 2.36 |
| The same, and one archive of three freezes | | 3.17, 2.27, 2.19 | | |
| The same, and it dies | | 2.18, 1.69, 2.42 | | |

The first read of the gibibyte missed the target in each of three series, at 4.6 to 4.7 s. We did not find out why.

On a link of 100 Mbit/s, with a slightly earlier build, the gibibyte took 87.6 s, which is the link's own time, and 0.2% of it came twice.

## What failed

- **The first version lost reads that two healthy archives could serve.** With one archive frozen, the window fell on the other two.
  We guessed that their queues passed 16 MiB and that they hung up, and made an archive hold answers back until earlier ones have
  left. That bound was needed, and it did not cure the failure.
- The cure was for the disk, and its cause is from reading the code. Where a file system cannot say what is cached (tmpfs, here), an archive reads through a cache of 8 MiB.
  A hundred proofs at once, of four reads each, pushed out each other's bytes and none finished: 400 MiB took 7 to 25 s, or failed. With
  eight at once for each connection it took 1.0 to 2.5 s, on a machine with a load of 120. The quiet machine never showed it.
- A task for each part, and a thread for each row to unpack, spent over a third of the time in the scheduler. Doing small ones in
  place took the analyst's CPU for the 17,500 parts from 3.7 s to 1.4 s.

## Left

- **Memory still grows with a file's parts.** What is on its way is bounded, but stitching holds every part, and a read stitches
  twice: once on a guess, and once when the archives have answered. The analyst peaked at 100 to 150 MiB for the 17,500, and at 74 before.
  A cure would walk the parts in the catalog, which needs an index by their marks.
- An archive that is slow, and neither frozen nor dead, was not measured.
- DuckDB took 3.3 to 3.6 s against a target of 3, on a busy machine. It fetches the file twice, and nothing is cached between.
- `get -r` remembers 16 bytes for each file of a pass, to notice a disk that takes two names for one.
