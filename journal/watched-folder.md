# A watched file is known by its bytes

Status: replaced in part by [one file, one number](one-file-one-key.md) and [four rules](four-rules.md), for which file is which, by [random marks](random-marks.md), for marks, and by [what the watcher gives up](what-the-watcher-gives-up.md), for deleting

**The problem.** A logger appends to one CSV file all year, and something else rotates it. The gateway loses
power. Each byte should cross the radio once, and an analyst should get the file back whole. A stolen
gateway's cursors must give away no name and no plaintext. These options were reasoned through and not
raced; the ways to get a wrong answer are tests in `crates/frontends/src/watch/tests.rs`.

**Which file is this?**

| Option | Fails when |
|---|---|
| Name and length | The file is truncated, and regrows past its old length between two scans. |
| Inode | A FAT card is mounted again; an inode is reused; rotation copies and truncates. |
| A hash of the first kilobyte | Every file from one logger has the same header. |
| A hash of everything, at each change | The file is 14 GB by December. |
| **A hash chained over 64 KiB blocks** | An edit deep inside a file of over 4 MiB comes in the same scan as an append. Only the end is checked then, though the whole is before the file is deleted. |

**A crash between saving a part and moving the cursor.** The outbox and the cursors cannot commit together
without the front end reaching into the store. Moving the cursor first loses rows. Saving first looks
harmless, since readers trim overlaps, and that was our first design. It is not: if the file is then
replaced by one with the same header, the old cursor still fits, and old rows and new are saved at the same
offsets. So a scan first makes a durable *promise* of the exact bytes. After a crash either the same part is
saved again, or the file is a new version. The radio may carry one scan's parts twice; no reader sees a row
twice.

**Rotation.** Saving `level.csv.1` afresh would send a year again. The cursor follows the file, and later
parts carry the new name with the old file number, so the reader joins them across names. Files under 4 kB
are not followed, because one that is only a header would match every other.

**Time.** A gateway boots in 1970 and then leaps decades, which by modification times would make a live file
look finished, and delete it. Only uptime counts. The price is that a gateway which is never up for
`--watch-finished-after` at a stretch deletes nothing.

**Not solved.** Rows that are written and removed between two scans are never seen. A scan that falls in the
middle of a rotation by copying takes the copy for a new file, and sends it again. While a file exists, and
for a week after something else removes it, its cursor's hashes can confirm a guess at its name or contents.
A file that the watcher deletes takes its cursors with it.

**Many files.** A folder of 50,000 files of 200 B is saved in 5.9 s, with 136 MB written in all; it took 29 s
and 1.08 GB when a scan took 1,024 files and not 16,384, since each such scan rewrites the cursors twice.
Keeping those files then costs 3% of a core at the default interval, and the process peaks at 88 MB (one run
each, on a shared Xeon). A gateway with that many should use `--watch-delete`.

## Two wrong answers that a review found

**A header that is rewritten as its file grows** (WAV, SQLite) was missed in files over 4 MiB, whose end alone was
checked, and the old header was read back for ever. Checking all of every change would read a year's CSV at each
row. So a cursor remembers that it was only spot-checked, and the file is compared in full once it is at rest: a
file of lines when it is finished, and any other before more of it is saved.

**A gateway restored from an image** goes on from an old offset with other rows, though the format said that
overlapping parts agree. The reader spliced the two in mid-row. The options:

| | |
|---|---|
| Begin each file afresh at every start | Sends a year's file again after each power cut. |
| Fetch both parts, compare, and refuse | The file could never again be read by name. |
| Let a later part discard the earlier ones that it overlaps | A restored clock that runs behind makes gaps where there were none. |
| **Walk back from the end, through parts that meet exactly** | Chosen. It changes nothing where parts agree, and needs no new byte. |

The shorter history's rows can then be read only by id, and a name reads as the old life until the new one outgrows it.

## With marks, the promise could go

All of the above is the first release. Its parts had only offsets, so no two may ever have differed at one offset: hence
the promise, two rewrites of a cursor file for each row, and a stitching rule that still mixed rows of one width. A part
now carries marks of the bytes before it ([the second format](second-format.md)), and a cursor that is behind costs only
bytes. So a cursor is one sector, overwritten in place with no fsync. It is synced only where being behind would give a
wrong answer or cost much: when a name changes hands, after a loss, a deletion or a gathering, and after 64 kB.

One 100 B row on a live link took 55 kB of writes and ten fsyncs. With the outbox's own changes it takes 16 to 25 kB
(three rows, by `write_bytes`, on a busy machine) and two fsyncs, neither of them the watcher's.

**Marks are keyed by a secret of the gateway's.** The design keyed them by the file's number, which is in the label too.
A stolen laptop's catalog would then have let a thief guess a file row by row, with no body and no key. The price is that
a reader can only compare marks. So it cannot check an upgraded file's old parts against the first new one, and warns
instead if any of those overlap. The gain is that marks compare across files: a wiped gateway that saves the same files
again causes no conflict.

**Stamps lie.** FAT's times tick every two seconds, and a store through a memory map may move none. Reading everything at
each scan would drain a battery. A file is compared three seconds after it last changed, when it is finished, and, if it is
short, at four times that, and so on.

[Marks have since become random](random-marks.md), because the gateway's secret can be stolen too.

## The watcher is never silent

**A file that never held still was never saved.** Guessing from its bytes that it is made of lines would have helped `gps.nmea`, and
no binary log. So there is one rule for all: whatever has had nothing saved for `--watch-finished-after` is saved as it is, and if three
scans then fail, that is an alert. A shorter wait would send a long recording twice, since many rewrite their header at the end. Only
uptime counts, so what one process leaves waiting is overdue for the next.

**The same bytes, written again,** were not saved, so a `put` of that name stayed the latest. We first meant to save an empty part only
after a `put`, or after hearing of another disk. But a disk that has not been heard of yet hides the write just as well. So every
such write gets its part. A status file that is rewritten at each scan would cost about 12 MB a day for that, at 700 bytes a live part, so
repeats wait an hour.

**Rot and `--watch-delete`.** A part rotted, nothing read it, and its file was deleted. Deleting only after replication cures that, and rot
after the deletion too. But gateways are stolen, and are offline for days, and the flag is there so that a thief finds no plaintext.
So the file's unsent parts are read back first. Our first version of that still lost a file in about one history in 15,000: it was given bytes
that an earlier cut had read ahead, before they rotted.

**A gap after a gathering and a power cut** came once in about 100,000 histories: the cursor went back to a row inside the gathered part. The cursors
are now synced first. The model had only guessed when they were durable. It is now told of each fsync.

**With those excuses gone,** seeds 0 to 99,999 pass, with 5.0 million reads and 120,000 gatherings. Rot now excuses only what it destroyed.
Of another 100,000, one fails: a file was renamed away and back with no scan between, on a restored card. Its bytes, name and time
are then those of a stale copy. [There is no cure](histories.md#a-rename-that-no-scan-saw).

**A stop in mid-round** cancelled the round between a part's saving and its cursor's move. That is safe, but the held rows could then not be
gathered, and a test of gathering failed one run in 48 on a busy machine. A stop now waits two seconds for the round. A kill still costs that gathering.

**A crash listed a file twice.** Its last rows are saved again under new marks, so the first copy is a branch that nothing continues. Noting each part's mark
before saving it would cure a kill, and a power cut only with an fsync for each row. So the listing leaves out a version whose bytes begin a later one of the
same file, by the comparison that conflicts already had. Only versions of one file are compared: otherwise a year of rotations would all be fetched. For
that a file must keep its number, so a new cursor is synced.

## A `sync` looks first

A script that ran `sync` and hung up the modem left behind the rows that were written since the last look, and `sync` said that nothing was wrong. Now a running gateway's `sync` asks for a look.
That comes no sooner than a second after the last, since a file that two looks find alike counts as still. Sending the backlog at once would cost every `sync` a second visit, so that begins only if the look takes over 1.5 s.
After 10 s the `sync` goes on without it, since a logger's card may hang. A file that must first be seen to hold still may need one more look.

## What unpacking a rotated log takes

This is a gateway's peak resident memory while it compared a log of 14 MB with its copy from `xz -6`. The program was the whole x86 release build, of which 17 MiB was resident code. The smaller gateway build was not measured.

| | MiB |
|---|--:|
| Saving the log, with no unpacking | 20.8 |
| Unpacking it | 28.7 |
| Unpacking it beside two `put`s of 15 MB, the second a delta; two runs | 31.6 and 31.8 |

That is within 32 MiB, with almost no margin in the last case. The tests' build has 2 MiB more code, and took 33.8 there. Unpacking and the comparison of deltas have separate allowances, and one for both would give the margin back. It was not built.
