# Each row once

Status: replaced by [four rules](four-rules.md), [folds and shared rows](folds-and-shared-rows.md) and [rows as a query](rows.md), but for following a log into its compressed or merged copy

## The problem

After [the redesign](one-file-one-key.md), the loggers' model still failed 12 of seeds 1,000 to 2,999, and trials with real loggers' habits had left a list of wrong answers that we had only written down. Some hid rows, and some listed them twice.

## Old copies

Eight seeds had one cause. A file was compared with the *first* stranger that came under each of its names, and a card that is put back may bring its old copy as the second or the tenth. We had thought that a change of disk marks the place.
It does not: the logger's card can go back while the gateway's goes on, and an empty file's cursor fits whatever comes.

| Option | Verdict |
|---|---|
| A keyed hash of the first row in each label | It pairs files with no fetch. But the catalog keeps nothing that confirms a guess at a row. |
| Make every stranger an heir | Under `--watch-delete` every file is one, so each of 3,650 would have a hundred comparisons. |
| Only strangers whose time is no later | Three of the eight had grown since. |
| **Fetch each stranger's first row once, and make heirs of those that match** | Chosen. The hashes stay in memory, and the disk keeps one answer for each file: that it begins as none of these. |

The gateway now says `Unknown` of a new file that it finds after a stop, and begins a new file where another has taken the place of a bare header.

Our first version let any stranger hide a file. The model at once showed a copy in `done/` that vanished when the logger made the same copy again. A file keeps its own name against a stranger of its own disk.

The seed that lacked a row had two cards that each rotated a log onto an empty file and so said `Version`, which a reader took for a name of state. The three needless warnings were comparisons with bytes that had been lost with a card. Those cannot be listed twice.

## Rows that were hidden

| The logger | The rule that hid them | Now |
|---|---|---|
| Replaces a file of five rows | Under 4 kB is state | Rows of two times make a log. |
| Trims its log with `tail` | It has the last rows, so it is a window | A window keeps three quarters of its length. |
| Writes only times of day, and two days end alike | 24 bytes of rows cannot recur | Only a row with a date cannot. |

That alone would put a trimmed log's last rows in both files. A part that cuts a file short would cost no radio, but every reader would have to learn it. So the gateway, which still has the log open, sends the dropped rows again as a file of their own,
and merges the log into that as below. A log that is trimmed in place, or during a stop, can no longer be read, so both stay listed, with a warning.

## Rows that were listed twice

- **Added to another file, or written again slowly.** The gateway learns only later that a file's rows are elsewhere, and by then may know only a hash of its name. An empty version would need the name, and leave an empty file an hour that CSV readers refuse.
  Moving the key onto the other file's name would make that read wrongly for a moment. So the key moves to a name that nobody lists, once the other file is saved far enough. An added file is compared byte for byte, and must have come between two looks, since two gauges on a dry day gain the same rows one at a time.
- **Compressed.** To list the `.gz` and hide the log would take rows from `*.csv` in silence, and send them twice. So the `.gz` is unpacked, compared, and left out. Rows that only it has are added to the log. It takes over the log's place in the outbox, so it is saved after all if that rots.
- **Reformatted.** A row is hashed by its words, and only by as many as it had.

## A last row that is truncated away

Its bytes wait in a file with no name, under a key that is only in memory. We first took a closed file for proof that the row is whole, as for one that has left the folder. The model's loggers close theirs in mid-number, and 11 of 1,000 histories read 12 for 1234.
It now takes every column, and two of three signs.

## A rotation while a card is wiped

The new card saved `level.1.csv` before it had heard of the old card's, so the name was a conflict that no further row would end. The other file is listed, but that alone does not show which should have the name.
The bytes do: the new card has the old one's live log, longer or rotated, so it saw the folder later.

## The last three seeds

- **4338 and 4828** had one cause. An old card signed a file's first part again in a new era, so that ranked above another card's file, and its second part ranked below. Proof and rank then made a circle. The name read as the second part, which was also listed aside. A file that its name reads as now has no successor.
- **4647** was moved while the card was wiped, and an image later brought it back under its first name, where it grew. Nothing linked the two. A file's names now include those of the earlier disks' files that have its first time and size.

Of the new seeds 5,000 to 6,999, only **5333** failed. The logger's folder went back with the card, and a rotation copied the old log before any look. A displaced log is now also compared with the files that the next era found, and that were written between it and its successor.
None of 7,000 to 8,999 then failed. Each earlier 2,000 had found something, so more seeds may too.

## Copying, truncating and compressing

If one look found the copy, and the next found the log truncated and the copy compressed, both stayed listed. The log is now merged into the copy, which is still open. A compressor that wrote nothing for one look also had its file saved, so that now waits while it is open or beside its original.
The test tries none, one and two looks between each pair of steps.

bzip2, xz and zstd are read too. Running the system's programs would have added nothing to our size, but a gateway's service may not find them. A window of more than 8 MiB is refused, for the gateway's memory.

The watcher grew again. Each of these cases is a fact about bytes that something has to go and find.
