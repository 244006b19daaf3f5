# A log that another card may have cut back

Status: current. It narrows the fix of [K15](bug-K15-later-version-is-a-start.md).

**The problem.** Two cards each save a log, one is the start of the other, and no life orders them. Either the log grew, as after every change of cards, or it was cut back.
The longer won in silence unless the shorter had the later time. So a logger whose clock had stopped could have its wrong rows read for good (unlisted3).

| Option | Why not |
|---|---|
| Every such pair is a conflict | A wiped card saves its logger's files before it has heard of anything. The log that was open at the change would then be refused until an admin settled it, after every change of cards. |
| The same, and a card saves an empty part of each file once it has heard | This is the whole cure. It costs a part for each file, and needs the watcher to revisit cursors that rest. It was not built. |
| **The longer wins only if its time is strictly later, and its card signed it after hearing of the other's era** | Chosen. It costs no radio. |

A card that signs after it has heard is in use after the shorter file was saved. If the log had been cut back, its watcher would see that and save it.

**What is left.** A card saves the longer log and sends nothing. A spare card saves it cut back, under a clock that has gone back. The first card returns, and sends its backlog. The read is old
until that card's watcher sees the file, and for good if the file has gone by then.
