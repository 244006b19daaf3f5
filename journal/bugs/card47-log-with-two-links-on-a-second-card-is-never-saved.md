# card47: log with two links on a second card is never saved

**Who found it.** The model tester `card`, on the unchanged programs of `2e17df333`.

**How it showed.** A log is never saved. `sync` and `close` exit 0, with no alert.

**What it takes.** The log has a hard link, and any file on another ordinary ext4 card has its inode number.

**What it breaks.** P58, P64, Q122.

**Cause.** A file with two links was left alone if any file had its inode number, on whatever card.

**Fix.** [A file's identity](../a-files-identity.md) has its device. A cursor that rests has none, so its slot is read, and it must have the same birth, or the same length and time.

**Cost.** In a crowded folder, a second link costs the reading of one slot.

**Test.** Its script in `testing/known/settled`, and `files_of_two_cards_are_two_files_whatever_their_numbers`.
