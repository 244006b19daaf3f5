# card48: watch delete never deletes on short boots

**Who found it.** The model tester `card`, on the unchanged programs of `2e17df333`.

**How it showed.** `--watch-delete` never deletes, so plaintext stays and the card fills. There is no alert.

**What it takes.** Each boot is shorter than `watch-finished-after`.

**What it breaks.** WATCHING.md, "Deleting files".

**Cause.** How long a file had been still was counted afresh at each start.

**Fix.** The watcher adds up its uptime in `watch/uptime`, and a cursor notes the uptime at which its file got its stamp. A start credits the difference. No clock is asked, and a count that is lost only makes the wait longer. [The design](../keeping-what-a-scan-saw.md#waits-across-boots) has the other options.

**Cost.** While something waits, eight bytes are written with no flush, less and less often: about 35 times in a start's first hour, and then no more. Up to a fifth of each boot is not counted.

**Test.** Its script in `testing/known/settled`, and `short_boots_add_up_to_the_wait_for_a_last_row_and_for_deleting`.
