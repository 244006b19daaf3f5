# Whole records

Status: replaced in part by [deltas](deltas.md), by which only the changed pages of a database are sent

## The problem

A read could be something that the logger never wrote.

| The file | What was read |
|---|---|
| A buffer ends within a number, and the gateway restarts | 12 for 1234 |
| UTF-16 | One byte short, which no decoder takes |
| A preallocated TOB3 table | Cut at a stray newline, since its last 4 kB were zeros and passed for text |
| NMEA or miniSEED that never pauses | Nothing for an hour, since the ending was not among seven |
| SQLite with a write-ahead log | A database with an older log laid over it: corrupt, or a third of its rows |

## Where to cut

The bytes say whether a file is text, and how wide its characters are. Zeros at its end are left out first. The name now matters only at the first look: `level.csv` has rows, while `station.json` is a document until it is seen to grow.

Cutting every text at its last line was simpler, and lost: most JSON and XML has no last line ending, so it would have read without its closing bracket for an hour.

**A last line with no ending** used to be saved at each restart, because a gateway on a timer is never up for an hour. The cursor now keeps since when the line has waited, by the gateway's clock. We did not use the file's own time, which is hours out on a FAT card. An hour is no proof either: a logger that writes 30 bytes a minute through a 4 kB buffer pauses for over two. So the line also waits while the kernel says that a program has the file open to write.

## A snapshot of SQLite

| Way | Why not |
|---|---|
| SQLite's backup, or `VACUUM INTO` | It takes a shared lock, so a logger with no busy timeout fails. It makes `-shm` in the logger's folder, which the Debian service cannot write. `VACUUM INTO` also moves every page, which spoils later deltas. |
| Open it as `immutable` | It ignores the log, and is torn by a commit. |
| Save the database and its log as a pair | Two objects cannot arrive as one. |
| **Copy its pages with no lock, and check afterwards** | Chosen. |

With a log, the copy is the file with each page's last committed frame laid over it. Commits only add frames, so only two things can spoil it: the log is begun again, which changes its header, or a checkpoint writes a later frame into a page that was read from the file. Both are checked afterwards, so a logger that never pauses is still saved.

With a rollback journal, pages are overwritten in place, so no commit may overlap the copy. The journal's first bytes and a question about locks (`F_GETLK`, which takes none) show one that is under way, and a second reading shows one that has ended.

The copy is a file with no name, under a key that is only in memory. Reading the live file again while packing it would need a pause of seconds, and memory has no room for it.

A test commits 400 times in each of five modes, with no busy timeout, while the watcher looks as fast as it can. It checks some 25 snapshots of each with `integrity_check` and a sum that each commit keeps.

## What it costs

A database with a log is now sent whole at each change, where the log alone used to be sent as it grew. That is the price of a right answer until only changed pages are sent. An allowance bounds it: 16 MiB at once, and 4 MiB an hour after that.
