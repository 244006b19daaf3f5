# Retracted rows that return

Status: replaced by [folds and shared rows](folds-and-shared-rows.md)

## The problem

A retraction names an object, and a gateway cannot read what it has saved. So any new save of the same rows escapes it. [W166](bugs/W166-retracted-row-is-saved-again.md) caught a new card's save at the same offset. Testers then brought rows back by a rotation, a trim, a new header and a merge.

## The options

Only the last was built, so the others have no measurements.

| | |
|---|---|
| The gateway leaves the rows out | It may hear of the retraction only after it has saved them, and a new card knows nothing. |
| Search every later file of the station | It would catch plain copies too. But one retracted row would have each listing fetch all that the station ever saves. |
| Go back from the file that is read | A rolling window keeps a row for thousands of versions, so any bound ends in silence. And a file's own labels do not say what was merged into it. |
| Cut the rows out where a merge's warrant proves them | It keeps the good rows readable with no admin. But the marker comes after the rows, so a file would shrink under mirrors and followers, and edits would still need a search. It is still worth doing. |
| **Go forward from the retracted file, while the rows are found** | Chosen. The bytes end the walk, so it needs no bound. |

The result is kept for each station while the catalog and the roster stay the same. Each block's verdict is kept on disk, so bytes are fetched once.

## What counts as the same rows

We first meant to look for a part's bytes whole. A window that has dropped half of them would then pass, so a log's rows count one by one. Files of state share lines all the time, so an undated file that never grew must recur whole.

An undated log may write an equal row by chance, and a corrected table keeps most rows of the one that was retracted. Both make a conflict, which one `settle` ends.

## What it costs, and what it misses

A lazy laptop reads all of a station's names for any watched file, once something there is retracted. Each change of the catalog has the next read go through the station's rows again.

A copy is missed while its original stays, and so is a merge until its marker has arrived. So is a part of a binary log that is trimmed in its middle.
