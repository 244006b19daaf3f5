# Following by the table

Status: current

## The problem

`tail --follow` had four guesses at which rows it had printed before: for merges and copies, for longer versions, for new cards, and
for compressed files. Each compared bytes from a place that it had guessed. Eight bugs were open in them (`left20`, `brook4`,
`brook11`, `brook13`, `lock7`, `lock12`, `sill3` and `well5`), and two of those came from the mending of others.
[`rows`](rows.md) has one rule that decides this for dated rows. None of this costs the radio anything, since only laptops run it.

## The options

These were argued, and not measured.

| Option | Why it lost |
|---|---|
| Make `tail` a spelling of `rows --follow`, which remembers how much of each file it has had. | That is an entry for each file, and `--bookmarks -` prints a station's whole bookmark with each new row. Ten years of days would make it 50 kB, and an overwritten file would have no bound. Bookmarks that programs hold today would need a second reader. |
| Keep the log's positions as the bookmark, and list the files as of those. | A librarian's sheets do not say which batches a part was in. Every row would also cost a listing. |
| Remember a hash of each row that was printed. | It is forgotten at a restart, which was `well5`. On the disk it would give a thief the readings, which are easy to guess. |
| Read the passed objects again, with no catalog. | Nothing says where a time or a header lies, so each restart would read the whole history. |
| **The log says what is news, and the table says which of its lines repeat.** | Chosen. |

## How it works

`feed/given.rs` says which bytes of each file the bookmark has been through. The table is made of those and of the news, for just the
news's times, and a dated line by which it gains nothing is left out. Bytes that another object has given at the same place in the same
file are left out too, whatever they are. Whatever is in doubt counts as not given, so a mistake repeats a row and cannot lose one.
For the same reason, an object that once failed or was retracted is printed whole: others may have left their rows to it.
We first missed that a compressed file's rows are printed only when it is whole. Its earlier parts then counted as given, so a broken file could keep
a good copy's rows from being printed. `feed1` holds that.

The table needs the station's names and, once, its files. Ten years of names are 2 GB, and the old follower needed none. So a bookmark has
one more thing, `feed/times.rs`: at most 24 spans that take in the time of every row that it has given. A row outside those is new, and passes
with no listing. No older state could serve, since positions say nothing of times. Rows whose times need their header or an order of day and
month always go to the table.

## Twins

Two rain gauges of one station write `2026-06-01 00:10,0.0` on a dry day. For `rows` the pattern is the user's word that files belong together, so
that is one row. Nobody who follows `gauge/**` into a database gave that word, and such a program got both rows from `412e7ab7`.
So an equal row is still printed if nothing ties the two files: both are plain, of one card and of different names, both have grown or neither has, no
marker leads from one to the other, and the row has no record or serial number. A log that gains another's rows waits for that one's next
news, as it did before, since a merge's marker can come a look later.

**We first thought that what is left has no fix.** `south.csv.gz` in `lock7` has the first hundred rows of `north.csv`. The backup in `mill1` has the first hundred rows of
`level.csv`. The bytes and labels are alike, and the documents of `412e7ab7` promise that a backup's rows come once. The same holds for a table that is saved whole beside a log
with its rows, and the copy in `left20`. So those rows were printed once, with a warning that names both files.
But the rows themselves are evidence. Two instruments agree while nothing happens, and only a copy keeps step with values that change. So such a file now passes for a backup only if the shared rows' values vary, and
it has no row of its own among them. Otherwise both are printed, unless it is named after the other, as `level.csv.1.gz` is. Names alone would not do: `backup-0.csv.gz` is no more like `level.csv` than `south` is like `north`.

**Undated rows** are the other way round. A backup of two undated logs (`lock13`) looks like a dry week (`sill3`). One repeats rows and the other
loses them, so both are printed, with a warning. A bare day counts as a date only in a file that has several days, since each version of `tip.csv` may be a tip (`desk1`).

## What got worse

- An undated log that is copied, merged or saved by a new card is printed again, with a warning.
- So is a log that was compressed with bzip2, xz or zstd and is saved a second time, since the parser reads only gzip.
- If a log is rotated out of the pattern while its card is replaced, its last rows draw a warning, and are not printed.
