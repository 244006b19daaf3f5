# card45: two cards with one inode number are mixed up

**Who found it.** The model tester `card`, on the unchanged programs of `2e17df333`.

**How it showed.** One logger's database reads as another's, with exit 0. With `--picture`, a confirmed picture becomes "not found". With `--moved-out`, a log's last row is lost.

**What it takes.** Two watched cards keep no birth times, and have a file with one inode number.

**What it breaks.** P59, P60, Q154, P58.

**Cause.** A stamp had an inode number and no device, and the side files of databases were kept by bare inode number.

**Fix.** [A file's identity](../a-files-identity.md) is one type, with its device. Side files, moves and departures are all compared through it.

**Cost.** None was measured. The cursors' format is unchanged.

**Test.** Its script in `testing/known/settled`, and `files_of_two_cards_are_two_files_whatever_their_numbers`.
