# Following rows

Status: replaced in part by [following by the table](following-by-the-table.md), for rows that are saved again

**The problem.** On a flood morning somebody wants every station's last rows, and then each new one, in a database. The only way was `get -r --follow`. That keeps a plaintext copy of
every file, lists each station's whole history first, and leaves the user to find out which rows are new.

## What a follower remembers

| Option | Why it lost, or won |
|---|---|
| How far it has read each file | It misses a backlog, which fills a gap *behind* the rows that came first. It prints a renamed file again, unless it also tracks keys. Its state has names, and grows with history. To notice a new file it must list the station. |
| A cursor in the laptop's own store | The laptop would have to mirror every station, which is what made it slow. The cursor means nothing on another laptop, or after a rebuild. |
| A position in each log | It misses a backlog, and the other side of a fork. |
| **The runs that it has been through** | Chosen. It is about 80 bytes a run, and the code that finds what lies beyond a manifest also finds what lies beyond a bookmark. |

So a follower reads objects, and not files. It needs no catalog. The cost is that it judges nothing: it prints both sides of a conflict, and rows that a gateway saves again come again.
Each row has its file's id and its offset, so a database can take them as a key.

My first plan was to hold back a line until its ending came. But a file of state often has no last newline, and would never have been printed. Such a line is now printed with `ended: false`, and again if it goes on.

A bookmark in a file is saved after its rows have been written to the pipe. That is not enough for a consumer that crashes with rows in hand. So bookmarks can also travel among the rows, and the example
stores both in one transaction. Its test kills it partway through 5,760 rows.

A model that had not written it then tried it as a user, and broke it in six ways.

| Fault | Now |
|---|---|
| A delta that overtook its base was skipped for good, and one rotten object stopped its station for good. | I had only two choices for an object: wait, or skip. A bookmark now also lists those that it still *owes*. |
| A run that every archive had lost stopped the station too, and its librarian. | Both go on with the runs that the archives hold. |
| A file that was moved into the pattern gave no rows. | It brings its earlier parts. |
| The first half of a row was looked for in only one log. | It is looked for in all. |
| With no station yet, there was no bookmark, and so a restart began afresh. | An empty one is saved. |
| A card that was put back gave other rows the same file and offset, and the example replaced the first. | The row is part of its key. |

## Rows that are saved again

A wiped card saves every file again under a new key, so the key of file and offset did not help, and the example had every row twice.

| Option | Why it lost, or won |
|---|---|
| The bookmark keeps each file's length and hash | It would grow with history, and let a thief check guesses at rows. It knows nothing of files from before the follower began. |
| Walk back to the last file of the same name | A logger's folder has a year of files, and one may have been moved meanwhile. It would be a second set of rules beside the listing's. |
| The gateway says what it repeats | It cannot read what the last card sent. |
| **List the station, and compare the files that a listing would** | Chosen. It runs only for a station whose runs show a second card, and only for a part that does not simply follow the last one. |

My first rule was to skip whatever the other file has. But both sides of a fork have the same rows, so each would have skipped them for the other's sake. Bytes now count as repeated only where the bookmark has *passed* the other file's part.
Positions alone cannot say that beside a fork, so any position that some unpassed run covers counts as unpassed. Every error therefore repeats a row, and none drops one.

I also took the logs of one card to start near each other, and told cards apart by that. Each log has a random start of its own. It now goes by the eras of the runs' last batches.

### Copies of copies

This is W212, which [has since been fixed](bugs/W212-copies-of-copies.md). A script of 45 random wipes, restores and rotations printed 5,165 rows, of which 2,073 were distinct. Each jump came when the follower restarted after two or more wipes.
A fault of the gateway had put those cards' copies in one log, and is mended. But a card that is put back again and again still shows it: twelve restores print 97 rows for 16. Two causes are known.

| Cause | Cure, in `experiments/copies-of-copies.patch` | Rows then printed |
|---|---|--:|
| A copy is compared only with the files that a listing pairs it with. The copy before it may be in the same news, and so not yet passed. | Follow the pairs on through any file that is not wholly passed, and count what is earlier in the same news. | 58 |
| Restored cards' copies are forks at the same positions, and a position counts as unpassed while any fork there is still to come. | With the first cure, also look up the batches on the bookmark's own runs. | 16 |

Earlier news has a trap. If it then cannot be read, it is put off, and its retry would skip the same rows for the later copy's sake. So the patch counts it only while every earlier object of that station has been read.

**The patch is not applied.** A follower that begins with `--all` after the restores still prints the tenth card's copy in full, for a cause that is not traced. And one of six random seeds lacked 503 rows 25 s after its end.
Played again with a longer wait, it had them all, so it was probably only slow. But a repeated row is the lesser fault, and the patch skips more.

My first test passed without the patch. I had assumed that wiped cards share a log from the ninth on, and those that do are cards that are put back.

## Losses

The follower went round what the archives had lost, and said nothing. It now judges a station's holes as any read does, whenever a run begins, an account arrives or it has had to go round something. A run that only grows costs nothing.

That showed one more fault: a read from an excerpt left out the losses that only the laptop's own census had seen. Such a station is now listed whole.

## When something arrived

`--since` goes by a file's own time, so it misses a week-old backlog that came this morning.

| Option | Why it lost, or won |
|---|---|
| When the laptop listed it | A lazy laptop lists a station when it is read, so everything would have just arrived. |
| A time in the batch | It costs radio, and a gateway's clock is the one that is not trusted. |
| The stamps that archives keep for cut-offs | They name a batch, and so all before it. But the newest batch is sent first, and the backlog behind it arrives later. |
| **Each archive notes a time for each stretch of positions** | Chosen. Times are rounded up as they age, so ten years of minutes come to fewer than 256 entries. |

A reader takes a position for old only if [enough archives](bugs/client15-arrived-on-two-archives.md) say so. These errors therefore show more files, and never fewer: rounding, a crash, a refill, an upgrade, or one liar.

A laptop's `events` counts arrivals from the have-lists, which it already follows. To name the files it would have to fetch every batch, which is what `tail --follow` is for.
