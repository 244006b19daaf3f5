# card49: file too large for the card fills it at each scan

**Who found it.** The model tester `card`, on the unchanged programs of `2e17df333`.

**How it showed.** Each scan fills the card to zero, and the logger's writes fail. Deleting the file frees nothing, and `sync` goes on failing.

**What it takes.** One file is larger than the free room.

**What it breaks.** P64, P20.

**Cause, from reading that commit.** `tracker/queue.rs:221` retries with no check of room, and keeps the deleted file open. `source.rs:145` does the like for a database.

**A fix to try.** Check room first. Let such a deleted file go, with an alert.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
