# card45: two cards with one inode number are mixed up

**Who found it.** The model tester `card`, on the unchanged programs of `2e17df333`.

**How it showed.** One logger's database reads as another's, with exit 0. With `--picture`, a confirmed picture becomes "not found". With `--moved-out`, a log's last row is lost.

**What it takes.** Two watched cards keep no birth times, and have a file with one inode number.

**What it breaks.** P59, P60, Q154, P58.

**Cause, from reading that commit.** `files.rs:26,80`: a stamp has no device. See `sides.rs:165`, `matching/following.rs:375` and `matching/departures.rs:36`.

**A fix to try.** Compare the mount too, wherever inodes are compared.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
