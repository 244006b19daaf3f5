# Every shortcut equals the plain answer

Status: current

## The problem

Two model testers found about thirty ways in which `rows` gave a wrong or short table with exit 0, or in which a follower or a Parquet folder lost or repeated rows. Three causes lay behind most of them.

1. A doubt had the times of the lines that caused it, and not of the rows that it bore on. So a filter dropped the doubt and kept the rows.
2. A follower and a folder replaced their memory with each listing, and could not tell "not listed" or "not fetched" from "not there".
3. Evidence passed between files with no rule: an order of dates from any like file, even a retracted one, and retracted rows from any file of the station.

## What we built

- A `Listing` says which stations it is unsure of. A follower only ever adds to what it has had, and adds bytes only after their rows are written.
- A folder writes down its intent first, and keeps for each file what it was read by. It leaves a station alone unless all that it was made from can be read.
- `orders.rs`, `headers.rs` and the reader's `may_be_a_copy` are the only places where one file bears on another. The first two always say so.
- `crates/table/tests/shortcuts` plays random histories with gaps, overtaking backlogs, new headers, logs with no header, copies, retractions, thefts, failed fetches, dropped links and killed runs. It checks periods, `--last`, `--columns`, `--gaps`, the cache, a librarian's spans, three followers and a folder against a fresh table and against what the loggers wrote.
  It has a model of the reader, and not the reader itself. `rows_flood_alarm_outlasts_every_fault.py` plays the manual's alarm on real processes.

The options below were argued, and not measured.

## Rows that overtake a backlog

The gap may have a new header, and nothing that has arrived says whether it does.

| Option | Why it lost |
|---|---|
| Print them under the old header, and correct them later. | The alarm announces a temperature as a flood. It is what `--stale` does. |
| Trust them if they have as many cells, or numbers of the same size. | `time,Level,BattV` and `time,WaterT,Level` have as many, and a flood is just when a number changes its size. |
| Trust them if the record numbers keep step with the times. | A Campbell logger starts again at 0 with a new program, but other loggers need not. It is a guess that fails in silence. |
| Have the gateway mark a part that follows a new header, or send headers first. | This is the real cure, since the alarm would never wait. It needs a new field in labels, and gateways that have it. |
| **Wait while the gap may fill.** | Chosen. The alarm is late by the time that the log's own backlog takes, and says so. |

A gap that is lost will never say. Waiting for it would stop the alarm for good, so its later rows are read under the old header, with a warning.

## Which retracted files bear on which

| Option | Why it lost |
|---|---|
| All of the station's, as before. | A stuck gauge took the dry hours of its neighbour. |
| Only those that match the pattern. | A copy that is read by a pattern of its own brings retracted rows back in silence. |
| Whatever `get` would warn of. | It spares only the file that was begun first, so of two gauges one still loses its rows. |
| Treat uploads as logs are treated. | Retracting an upload that was made twice would take the rows of the first, and a correction would lose every row that it did not change. |
| **Logs that match, and otherwise only files that could be copies.** | Chosen. |

## Wrong guesses

On the first version, 11 of the property test's first 40 seeds failed.

- We thought that a follower needs no memory of rows. Once rows are suspect it cannot read them again, and the replacement gateway saves the same log. It now keeps the last 4,096 of each station. Keeping all would take hundreds of megabytes a year.
- We thought that a follower which has had bytes beyond the start of a gap need not wait for it. But the gap can be a part that has become suspect, with the header in it.
- We noted whether a file's last rows had a header, and so missed a file that begins with none and gets one later.
- A row's identity changed when a gap gave its file a header, so `--stale` printed it twice.

After those, 130 seeds passed.
