# Giving up the last copy or key

Status: current

A plain `remove` [lost replicated data](bugs/core8-plain-remove-of-three-dark-archives.md), a forced one [lost it in silence](bugs/K4-forced-removal-drops-a-write.md), and retiring a laptop [stranded it](bugs/keys12-last-laptop-that-opens.md).

## Archives

A replicated write is on three archives, so any three that do not answer may hide one.

| Where to record a forced removal | Outcome |
|---|---|
| In the archives' hand-over of their list. | Three of nine need no forced hand-over, and a restatement has none. |
| Nowhere, by counting the removed archives. | Every mesh would be in doubt after its third honest retirement. |
| In a note in the roster, signed just before the removal. | Chosen. Whoever has the removal has the note, and earlier programs pass it on unread. |

A note names the unheard archives that stay too. So three commands, or two admins at once, add up, and archives that died at different times do not.
With no link all are unheard, so such a note counts towards any two that die later.

| What a read does | Outcome |
|---|---|
| It always refuses. | Ten dead archives of thirty stop no read. Removing them would then stop all, though no confirmed write can be missing. |
| It always warns. | A script would take an old version for a confirmed write, with exit 0. |
| It warns if the others made a certain read, and refuses otherwise. | Chosen. |

Only `write-off` ends the doubt. At first a producer's run ended it too, if it began before the note, ended after it and had no gap beside it.
That was a wrong guess, since [a card that is put back](bugs/tide7-old-card-ends-a-doubt.md) gives the same run.

`recover read` and the Python reader ignore the note. They speak only for the folders that they are given.

## Laptops

Only a capsule that is sealed straight to the analysts, or to a generation that nobody else was granted, can be stranded. If an analyst who stays was admitted before every removal, it is named in every direct seal, and the roster alone is the proof.
Otherwise all but two archives must show their lists of what is due for a rewrap. To ask for "0 to rewrap" was simpler, and would have refused the second of two retirements in a row.

A stolen laptop must go at once, so only `--not-stolen` waits for that proof. It first left out blanks and gateways' unsent backlogs, and [now counts both](every-write-opens.md#whether-a-laptop-may-be-retired).
