# Rows are a query

Status: current

## The problem

Analysts want the level at some stations between two dates, and we gave them only files. The manual's own query named
columns by position. After a logger's new program inserted one, it gave 19 m for a river that stood at 0.45 m (`user31`).
Meanwhile the gateway and the reader guessed what a logger meant, so that a pattern of files would have each row once.
That cannot be decided for files: trimmed and corrected logs overlap in part, so no choice of whole files will do.
It can be decided for dated rows. [ROWS.md](../docs/ROWS.md) has the rule. It costs the radio nothing, since no gateway runs any of this.

## The parser

| Question | What we chose | What lost, and why |
|---|---|---|
| Where does the header end? | Hold lines until 24 in a row begin with a value, or 1,000 are held. The last lines then show what a row looks like, and the first such line ends the header. | The first line with a number. Solinst's serial number and a launch date both stand above the header. |
| Which separator? | The one that finds most numbers and dates in those last lines. | The most frequent. In `1,5;2,3` that is the comma. |
| May a quoted cell span lines? | No. Such a line is not understood, and says so. | Whole CSV. One row that a power cut tore inside its quotes would swallow all the rest, and no read could begin in the middle of a file. |
| Is `03/04/2027` in March? | Each row is recorded in every order that its file still allows, and the wrong ones are dropped in the merge. | Reading such a file twice, which would fetch it twice. Guessing by the dots in `03.04.2027`, which a logger may be set to write either way. |
| What of a copy that has lost its header? | It is known by its time and its values in order. | Columns by name alone, by which `tail -n 100` of a log repeats it in silence. |

These were argued, and not measured.

## The table

The node only lists files and sends bytes. The command parses them, so a running node's memory does not depend on a query.
Each thread takes one file, so one very long file is parsed on one core, beside its fetch.

Rows must be in order of time to be compared, and a table can be larger than memory. A set of identities would take 1.6 GB for a
hundred million rows, and would not give `--last` or `--gaps`. So sorted runs go to a file, and are merged. A laptop keeps no readings on its
disk, so that file has no name, and a key that is only in memory.

**The cache** has the span of times in each 32 KiB of a file. A stretch with a header is read whenever a later one is.
A line that is left out is given the times of the rows around it. Otherwise one torn line of years ago would fail every
flood alarm for good, or else the answer would depend on whether the cache was there. A property test compares both answers after every addition.

**A follower remembers no row,** only how much of each file it has had. It parses the new bytes to learn their times, reads the old
rows of just those times, and prints what the table has gained. A window of recent rows would have been simpler, and would print a
year again at the first merge that reached beyond it. The Parquet dataset is the same thing, with its memory in a file.

## Real files

- The 60 overlapping logs of a stream gauge (MNiMORPH/Trout-Creek-stream-gauge) have 100,662 rows, and gave the 50,645 that differ.
- Of 282 TOA5 tables (COMPASS-DOE/sensor-data-pipeline), ten lines were left out and named. Six had no ending, and four were a person's note.
- Five samples were saved again in 247 ways, as spreadsheets and people do. Two kinds were misread in silence, and are mended: a line above
  TOA5's first made its units the headings, and two JSON lines between two other lines were all taken for a header.
  A spreadsheet's serial date is not read, and now says so. A number with its thousands parted stays text, with a warning.
- Seven samples were later saved again in 341 ways. A title under TOA5's first line was taken for its headings, and a whole column of such numbers as
  `1,200.5` was text in silence. Both are mended, and a JSON array is now named as such. A lone `1,200` stays text, since it can be read in two ways.

Our wrong guess was that any line of words with `time` in it begins a new header. A logger's `time out,retry` would have renamed every later column.

## What it costs

Each figure is of one run of a test build, on a host that was loaded four to seven times over. So the memory can be believed, and the times only compared.

| `testing/drivers/many_rows.py` | Seconds | The command's CPU | The command's memory | The node's |
|---|--:|--:|--:|--:|
| 5,184,000 rows in 60 files, as CSV | 19 | 14 s | 212 MiB | 75 MiB |
| 100,051,200 rows in 1,158 files | 304 | 260 s | 278 MiB | 95 MiB |
| Then one hour of those | 0.9 | 0.4 s | 45 MiB | 95 MiB |

No function had over 7% of that build's profile. The merge and the spelling share one thread, so they will be the bound in a release.
An idle gateway of the full test build had 0.4 MiB more memory of its own than one of a branch without Arrow and Parquet.

[Quick queries](quick-queries.md) has what came later, and [Following by the table](following-by-the-table.md) has `tail`.
