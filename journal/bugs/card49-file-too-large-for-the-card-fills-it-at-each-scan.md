# card49: file too large for the card fills it at each scan

**Who found it.** The model tester `card`, on the unchanged programs of `2e17df333`.

**How it showed.** Each scan fills the card to zero, and the logger's writes fail. Deleting the file frees nothing, and `sync` goes on failing.

**What it takes.** One file is larger than the free room.

**What it breaks.** P64, P20.

**Cause, from reading that commit.** `tracker/queue.rs:221` retries with no check of room, and keeps the deleted file open. `source.rs:145` does the like for a database.

**Fix.** There were three causes.

- Nothing left the logger any room. A bulky save, the spool and a snapshot now stop short of [the logger's part of the card](../free-room.md).
- Each scan tried again. A failed try now says how much the file takes at least, and the next comes only once there is that much room. A snapshot's size is known, so it is not begun.
- The deleted file was kept open. If it cannot be saved, and its card has no room for another like it, it is let go, and `watch_unsaved` says that it is lost. On a card with room it is still kept, and saved when that can be.

**Cost.** Such a deleted file is lost, where it might have been saved once the link came back. The other choice was to fail its logger's next writes. The first try at a file that does not fit still costs the spare copies and the parity, since only packing it tells its size.
On Windows an open file's card cannot be asked, so none is let go.

**Test.** Its script in `testing/known/settled`, also with `--database`.
