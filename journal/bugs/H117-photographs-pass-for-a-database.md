# H117: photographs that had been growing pass for a database

**The warning no longer exists.** It went with the search for lost rows, when [each file got one key](../one-file-one-key.md). Its script [has been played on the new watcher](K85-scripts-deleted-unplayed.md), and is in `testing/known/settled`.

**How it showed.** A tester who attacked the fix of [W143](W143-deleted-database-is-begun-again.md) found it, with no fault at all. A camera overwrote one name, and nine photographs in a row each came out a little longer.
`--watch-delete` deleted the last, and the next was a little shorter. Reads gave the right bytes, but warned of lost rows. That breaks P20. So did a file of JSON whose counter had gained a digit eight times, when the next was just as long.

**Cause.** That fix, which takes eight rises with no fall for the sign of a file that gathers readings.

**Why it is not fixed.** A logger that rewrites its readings in a format of its own, and begins again after the deletion, leaves the same lengths. To undo the fix would drop its readings in silence, which is worse.

**Meanwhile** `settle` ends the warning, and S3's refusal. It takes eight more rises to come again so. A name for each photograph avoids it.
