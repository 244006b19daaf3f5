# long2: six more seeds of the loggers' model failed

**Who found it.** A model that played 2,080 new seeds after [the last mends of the four rules](../four-rules.md). The aim was 20,000, and the machine was too busy. Most were of `--rows`, with and without `--spool`.
Each plays with `blindmesh-histories --without-vouching --rows --replay SEED`, and all but the first need `--spool`. A change to the watcher or the outbox can give a seed another story. None was shown on real processes.

| Seed | How it showed | Cause | Fix |
|---|---|---|---|
| 50008185 | The table had one row too few. | The model was wrong. It gave `rows` only the longer of two cards' branches, though that had a gap and both were listed. | It gives every listed file too, and demands the same count. |
| 50009028 | Two recordings that were aside shared records in silence. | One was edited and moved, so its forerunner had to move first. A kill came before that was saved, and the next start took the forerunner for a copy, and dropped it. We first blamed the rule for twins, wrongly. | A cursor that is on its way to a name is no copy. |
| 50013113 | A log that was aside repeated another's rows in silence. | An old card signed its backlog in the latest era, and only the file that ranks lower warned. | If its batch is flagged as older than its process, a file that is aside is compared with unordered files of lesser eras too. |
| 50013000 | A recording's move was saved at an offset that no part reaches. | A power cut took its last piece from the spool. The next file's cursor had noted it as its forerunner, at the length that it had in memory. | The card has a forerunner only as far as that is durable. Readers also compare a file that is not text with a longer successor that begins with it. |
| 50001086, 50005131 | A recording warned of a twin that was not listed. | A crash kept the old file's zeros from being saved, so the new one began with all that was, and readers left the old one out. | The gateway names no twin if the new file begins with all that is saved. |

## What further seeds found

These were played with vouching, which gives each seed a new story.

| Seed | Fault | Fix |
|---|---|---|
| 105, `--rows --spool` | A file moved while its first piece waited, and a kill took that back. Its forerunner stayed under the old name, and repeated it in silence. | The next look moves the forerunner first. |
| 387, `--rows --spool` | **A row was lost.** A log was copied, gained a row, left the folder and was begun again, all between two looks. It was marked as its copy's twin and forgotten before its open file was read. | No twin is announced while its own file has more. |
| 193 | The model took a flagged, unended line for a short read, where it follows a move whose file was overwritten before the look. | It excuses that line as it does the move, and still demands that some file had those bytes. |
| 60100464, `--rows --spool`; 60500502, `--rows` | A recording that never grew was edited and moved while the gateway was off, and its folder had new inodes. The two were doubled in silence. | A long file with the first and last dated rows of one that has just gone is named as its twin. |
| 60400094, 60400921, 60500706, `--rows` | A folder was put back over a log that had never grown, so the old copy said *version*, and was compared with nothing. | An older file that says so is compared too. |
| 60100188, `--rows --spool` | A file that the gateway had saved under a made-up name was not compared with an old copy that came back. | It is compared like any file that is aside. |
| 60200710, and 70300388 with `--without-vouching`, `--rows --spool` | As 105, but the file was overwritten again before the kill. | The note of the forerunner says that it was left behind. |
| 60100649, `--rows --spool` | A file with only its header warned that it was a new log's twin. | A lone heading is no twin. |
| 80100399, `--rows --spool` | **Rows were hidden.** One card had saved a file's last rows under its made-up name. Another card's branch of that file was then given the same name, and left the listing. | That branch has its era in its name. |
| 80300774 with `--without-vouching`, `--rows --spool` | Half a row was saved with no flag. A kill took back a log's first piece, so it seemed never to have grown, and passed for a table that is written whole. | A file that goes on from what was offered has grown. |
| 60601925 | A file was seen under a new name while its forerunner moved, and then left. Its last bytes were saved under the name before. | Its handle takes the new name at once. |

Each seed is a test of `testing/histories`.
