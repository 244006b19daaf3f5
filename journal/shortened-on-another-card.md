# A log that another card may have cut back

Status: current. It narrows the fix of [K15](bugs/K15-later-version-is-a-start.md).

**The problem.** Two cards each save a log, one is the start of the other, and no life orders them. Either the log grew, as after every change of cards, or it was cut back.
The longer won in silence unless the shorter had the later time. So a logger whose clock had stopped could have its wrong rows read for good (unlisted3).

| Option | Why not |
|---|---|
| Every such pair is a conflict | A wiped card saves its logger's files before it has heard of anything. The log that was open at the change would then be refused until an admin settled it, after every change of cards. |
| The same, and a card saves an empty part of each file once it has heard | This is the whole cure. It costs a part for each file, and needs the watcher to revisit cursors that rest. It was built [last](#vouching). |
| **The longer wins only if its time is strictly later, and its card signed it after hearing of the other's era** | Chosen. It costs no radio. |

A card that signs after it has heard is in use after the shorter file was saved. If the log had been cut back, its watcher would see that and save it.

## A card that lay in a drawer

That left a case. A card saves the longer log and sends nothing. A spare saves it cut back, under a clock that has gone back. The first card returns once the file has gone, and signs its backlog after it has heard.
[A second one](what-a-card-signs.md#the-model) had the same cause: an old spare's backlog passed for a new card's first saves, and so for later than what a dead card took with it.
Both rules took the time of *signing* for that of *saving*, and the archives have the same batches in the harmless history.

The card knows one thing more. If one process both saved an object and heard of the other card, then this card was in the machine all the while, and the other's objects are older. That needs no clock.

| Option | Why not |
|---|---|
| Sign the older objects in the old era | Eras also count boots from one image and notice clones, and a gateway that only runs `put` and `sync` would never sign in its new one. |
| The watcher saves an empty part of each file once it has heard | It costs a part for each file, and does nothing for `put`. |
| Go by the boot, and not the process | A card is swapped only across a boot, but a folder is put back without one. |
| **A flag on each batch whose objects are older than the process that heard** | Chosen. |

The file of eras keeps where each outbox ended at that start, so that a restart signs the same batches. A reader trusts the frontier only in batches without the flag, and only as far as its position.

**A wrong guess.** We first made a conflict of every flagged log. But a new card that saves, is restarted and then syncs is what a solar station does, and two tests rightly failed: its open log was refused until an admin settled it.
So for a while a flagged log still won if the gateway's own clock, as well as the logger's, says that it is the later. The rule for a dead card's backlog takes no clock, since there the price is only a warning.

**Cost.** One byte on the radio for each flagged batch. A new card that is restarted before its first sync gets warnings for what it had saved by then, if the old card left a backlog. Nobody can tell that from the harmful history.

## Vouching

That left two wrong reads. If both clocks went back and the file had gone, the read was still old. And a frontier names one era and one log, so a card that returned after two others, and exported a shorter log, passed for older.

Now a reader believes a frontier only for what it names: the same era and log, in a batch without the flag. It asks no gateway's clock. For all else, a card that has heard of another saves a part with no bytes for each log that it still has.
That part's life names the other card's, so the order is proved by the means that every other save uses. `sync` looks once more if it has heard of a card, so that the parts leave in the same visit.

| Option | Why not |
|---|---|
| Vouch at each start, before hearing | A solar station with no link would pay a part for each file at each boot. |
| Vouch only for files that predate the start | The third card, and a frontier in the photos' log, would then make conflicts of harmless changes of cards. |
| Follow the chain of frontiers in the reader | It mends the third card, and not the other log. |
| Vouch for every file | A card that is put back with its logger's folder would make its old backlog the latest. So a file must have been written in this process, or be one that a card with no memory of it found and never sent. |
| Vouch for small files that have no rows, and for databases | They are not the start of one another. Their conflicts stay as they were. |

**New state.** A flag in the cursor, since the part may wait for a full card or a restart. And a count of hearings in memory, since the trail's news is used up by whichever save comes first.

**Cost.** One empty part for each unsent log or file of over 4 kB, once for each change of cards. A restored card that is restarted before it syncs has a conflict for a log that has ended by then.
The model vouches too. With `--without-vouching`, the older seeds keep their stories.
