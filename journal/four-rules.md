# The gateway has four rules

Status: current, except that [a table whose rows the next file lacks now stays listed](tables-that-stay.md)

**The problem.** We wanted a pattern such as `*.csv` to miss no row, to have none twice, to list few files, and to need nobody's word. So the gateway guessed what a logger
meant when one file replaced another. It read dates, record numbers, closing tags, separators, and the columns of databases. Thirty-six of the worst open bugs came from those guesses,
and each mend bred more. The question cannot be decided for files: a day's table that is overwritten looks just like `latest.jpg`, and a day's database just like one of latest values.

**The decision.** "Each row once" moved to `blindmesh rows`, where it can be decided. Files are only promised to be as the logger wrote them. A file was renamed, goes on, was carried
into another, or is new. A new file's label rests on what the gateway *saw*: the last file is folded if it held the name until this look, never grew, and is no declared log.
Readers warn of each fold, and of a made-up name that shares rows with its successor.

| Guess that went | What happens now |
|---|---|
| A table with several times, numbered rows or 4 kB is a log | It is folded with a warning, until it is declared. |
| A file with the last one's end is a window, and a far shorter one is a trimmed log, which is split | One that grew stays whole, and reads warn of the shared rows. |
| A log with other separators, or a document that grew before its closing lines, is a sure version | The first stays listed with a warning, and the second is folded with one. |
| Five fates of a database's tables, by samples, keys and columns in order | Each table has all its earlier rows, or the snapshot is a new file. |
| *Unknown* wherever two files might share rows | It is said only if the card has no memory of the name, or the folder may have been put back. Readers hide the start of the next file after it, and one dry day is the start of the next. |

| Option | Verdict |
|---|---|
| Delete rule 3 too | A month of 162 kB would cost 12 kB of radio in place of 2 after a copy and truncation, and 44 kB in place of 0.4 after gzip. |
| Let rule 3's guards read no date | Then every log could be a dry gauge's, and a merged or compressed table would be listed twice. `outline.rs` keeps what the guards need. It decides only whether a proof by bytes is believed, and never what is folded. |
| Fold a file that was rotated and never seen to grow | A rotation by renaming would then list otherwise than before. Being renamed counts as growing. |
| Keep no hash of each row of a database | We began so. But a table whose key is sensor and time then changed at each commit, so it warned, or if declared listed every snapshot. Eight bytes a row now lie beside the cursors, and are read only if the tables do not begin as they did. |
| Take a document that grew before its closing lines for a sure version | That needs a parser's guess at each format. By rule 4 it is a new file, so a GPX track warns until it is declared or settled. |
| Take a deleted file that is copied back in sight for the same file | It may be the next, equal day, so both stay listed, and readers are told. One that a start finds is compared by readers, as before. |
| Say *unknown* only with no memory of the name, as we had planned | Seeds 1014 and 1897 put a logger's folder back beside a card that was not. A file that had long been aside then repeated the present one in silence, where it had warned before. So a file that came while the gateway was off, or is older than the last, says *unknown* too. |
| Fold a table that was saved in several parts, if it never grew | It is what the rule says, and we tried it. A burst of 68 MB that was begun again then left the listing, where it had stayed. So more than 16 MiB of rows count as growth. |
| Say nothing of a recording that is given its header | Readers compare only text, so it would be doubled in silence. The gateway marks the two as twins. |

**New state.** There is only that list of a database's rows. No hash of a fixed size can show that one set is within another, and the card may keep no plaintext. A cursor loses its checksum of records, and most of each table's record. The fields that stay keep their numbers, so earlier cursors are read as they are.
An order's `watch-logs` are added to the gateway's own, so a thief's order cannot have a log folded.

**What it costs.** A log of 162 kB was rotated in four ways. These are the bytes that the gateway then sent, with two syncs, in one run each. The listings were the same.

| | Before | After |
|---|--:|--:|
| Renamed | 615 | 610 |
| Copied and truncated | 860 | 860 |
| Compressed | 316 | 316 |
| Merged into another | 10,643 | 10,638 |

Users pay in warnings. A GPX track that is begun again, or a daily table that nobody has declared, used to list rightly with no setting.

**The model.** `testing/histories` checks both promises after each delivery, in `promises.rs`. It used to excuse a row that was listed twice after a crash or a new card, if some file warned. Now nothing excuses a promise, and the older checks stay beside them.
Its first find was old: a file that was renamed after a kill had its move saved at the last offset that its cursor knew, which hid later rows until they came again.

**The model's speed.** With both promises checked, a history took 1.4 s of processor, and one of `--arrivals` over 2.5 s. We blamed the new check of the table, and a profile blamed the reader.
Each file's neighbours led to the places of dozens of others, which were worked out from SQLite again for the next file, and SQLite compiled each statement with a bound `LIMIT` again at every use.
A query now remembers those places, in `naming/memo.rs`, and the model keeps that memory until the next batch arrives. It also reads nothing again if nothing has arrived, and asks about a fold only when a row is in no listed file.
The places alone saved about two fifths. With all of it, the same eight histories take 0.45 s each, and 1.2 s with `--arrivals`. Those are single runs on a busy machine.

**What new seeds then found.** About one in 300 failed at first. Each of these is now a test, and so are [six more](bugs/long2-six-more-seeds.md).

| Seeds | Fault | Fix |
|---|---|---|
| 72 | Rows were saved again after a kill, under a new mark. A rename then made a gap of bytes that had arrived. | The same bytes get the mark that they were offered with. |
| 58, 40002005, 40004033 | An edited recording counted on its successor's warning, and that file was left out for another card's copy. | The earlier file is compared, and warns, too. |
| 31000571 | A recording with a gap at its end was not compared. | Its head is. |
| 40005107 | A whole file was left out for one with an equal digest whose start had not arrived. | A digest counts only for bytes that are here. |
| 40008112, 40008121 | A log that never grew was copied and emptied. It was folded, and its marker was dropped. | It is carried into its copy. |
| 40009166 | A line that did not look whole was not flagged, since its file was closed. | It is. |

**How much went.** We had meant to delete 4,000 lines. Sixteen files of guesses did go, with 3,065 lines, but as much came in their place. These are lines without tests, counted by folder.

| | At `412e7ab7` | Now |
|---|--:|--:|
| The watcher, which has gained its spool | 10,629 | 10,713 |
| The reader's naming, comparing and repeats | 3,271 | 3,691 |
| Its feed | 2,227 | 1,676 |
| `tail` | 1,635 | 1,834 |
| The Python reader's places, rows and databases | 496 | 457 |
| All | 18,258 | 18,371 |

So the goal is missed: the code has grown by 113 lines, beside the new crates for `rows`. An earlier count here gave a net loss of 300, without the spool and the later mends.
Our estimate had taken rule 3's guards for guesses that could go. But a renamed, copied, compressed or merged log was to list as before, and nothing that warned was to become silent. Those two demands keep nearly every line.

**Could more go?** We put [a switch](../experiments/guesses-switched-off.patch) on each of 22 guesses that are left, turned them all off, and played the 310 settled scripts that name the watcher. Nine failed.
Their names say which guess each missed, which we did not confirm one at a time. Four switches were also tried singly on the model's old seeds. The watcher's unit tests, the tests in `crates/cli` and the scripts' other variants were not run with any switch.

| Guess | What showed | Verdict |
|---|---|---|
| A copy whose cursor rests, or that was deleted at once; a compressed copy that was saved first; a merge into an earlier part; a copy that is named after its log | The nine scripts, such as `crowd1`, `rows13`, `wire8`, `quay8` and `quay7` | They stay. |
| An old backlog is compared with lesser eras; so is a file that its gateway had saved aside | One old seed each | They stay. |
| A restored disk's first word under a name; the names of a copy's originals; an edited log's or recording's twin; a log that was put aside; a recording that is being filled in | Nothing | They stay. Each only adds a warning, so rows could be doubled in silence without it, and such seeds come about once in thousands. |
| Another day with the same bytes; a stuck time; a file that has been away; a second log in one compressed file; a recording that grows by being rewritten | Nothing | They stay, since without them a file could be hidden, joined to another, or saved late. |
| Which of two cards saw the folder last; a clock that went back; a namesake; readings that vary | Nothing | They could go without a wrong answer, with about 110 lines. But users would then have conflicts to settle after an ordinary change of cards, so they are not needless. |

We had expected most of the 22 to fail a script. That fifteen failed none of these shows that these scripts are no proof that a guess is needless.
The conflict between two disks of one era also looked needless once [each had a name](two-disks-in-one-era.md). It is still the only word of the other's rows if the greater end is retracted.
A real cut needs another promise, such as that a log which is merged or compressed stays listed beside its copy, and that only `rows` has each row once.
