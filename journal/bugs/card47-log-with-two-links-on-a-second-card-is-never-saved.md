# card47: log with two links on a second card is never saved

**Who found it.** The model tester `card`, on the unchanged programs of `2e17df333`.

**How it showed.** A log is never saved. `sync` and `close` exit 0, with no alert.

**What it takes.** The log has a hard link, and any file on another ordinary ext4 card has its inode number.

**What it breaks.** P58, P64, Q122.

**Cause, from reading that commit.** `matching/mod.rs:195` compares bare inode numbers.

**A fix to try.** Require the same device and birth.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
