# `get -r` of many small files

Status: current

`get -r` took 116 s for 100,000 small files, where `tar -x` takes under 4. The aim is three times `tar -x` and one `sync`.
`testing/drivers/many_files.py` measures it, and [the benchmarks](../docs/BENCHMARKS.md) have the figures.

## What was slow

| Cause | Change | Its gain by itself |
|---|---|---|
| To see whether a disk ignores case, it listed a file's folder again whenever the name was new, which each written file was. | It adds what it writes, moves and deletes to the listing that it has. | 300 files had 307 listings, and now have 7. |
| It synced each file before it began the next. | A second thread commits all that has gathered since its last sync. | With an fsync of 35 ms, 30 are under way at once, and not one. |
| It opened and read each copy again for its checksum, and opened the file of notes for each. | It sums the bytes as they pass, and writes a group's notes at once. | Not measured apart. |
| Two attributes do not fit in an inode of ext4, so each copy took a second block. | One attribute has the version and the checksum. The two old ones are still read. | Not measured apart. |
| At the end it parsed each new copy, to count those that repeat rows. | A third thread does that meanwhile. | That was about a quarter of the first thread's time. |

The rule for safety is as it was: a copy gets its name, or its new stamp, only after its own fsync has succeeded. A group needs no timer, since it is whatever came during the last sync. So one file alone waits for nothing.
A name waits for the group before it if a file there has its name, or its folder's, in any case. Otherwise `a` and `a/b` would land differently from run to run.

The aim is not met yet. For 100,000 files on a busy host, the command took 25 s of processor time and the node 15, against 4.4 for `tar`. The node lists all the names before the first file is sent.

## On a quiet machine

These are three runs of `many_files.py --files 20000` at `9ccf95d6`, a release build without LTO, on 32 AMD EPYC cores. No time was left for `412e7ab7`, so they show no gain, and only that the aim is missed.

| In seconds | |
|---|---|
| `tar -x` and `sync` | 0.92, 0.96, 1.01 |
| `get -r` and `sync` | 3.43, 3.54, 3.63, which is 3.73, 3.69 and 3.59 times |
| With nothing changed | 0.67, 0.70, 0.78 |
| Processor time of `tar` | 0.72, 0.73, 0.80 |
| That of the command | 5.40, 5.56, 5.58 |
| That of the node | 3.11, 3.28, 3.32 |

In an earlier run of a test build on a very busy host, 100,000 files took 28 s, which was 4.8 times. With nothing changed they took 3.7 s.

## How to sync a group

A C program made 10,240 files of 300 bytes in groups of 512, on ext4, on a host with a load of 100. These are single runs.

| Option | Seconds | Verdict |
|---|--:|---|
| No sync | 0.56 | The floor. |
| Each file's fsync, on 64 threads | 3.0 | It works everywhere, and is what other systems than Linux get. |
| `sync_file_range` on each, and then each fsync in turn, as dpkg does | 9.0 | Each fsync still has the disk flush its cache. |
| The same, on 16 threads | 1.8 | |
| `syncfs` alone | 7.5 | That run paid for other programs' writes. And `syncfs` promises nothing on FUSE, and tells of no one file's failure. |
| `syncfs`, and then each fsync on 16 threads | 0.98 | **Chosen,** for groups of over 64. The first call only hastens the others. |

Beside a program that writes much to the same disk, each `syncfs` waits for that too. Groups then grow to 2,048 files, so there are few.
