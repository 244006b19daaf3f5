# card55: last row is never saved on a gateway with no clock

**Who found it.** The model tester `card`, on the unchanged programs of `2e17df333`.

**How it showed.** A finished table's unended last row is never saved. Reads exit 0 without it.

**What it takes.** Short boots each begin at one time of day, which is put right a second later.

**What it breaks.** Q153, P29.

**Cause.** The wait for a last row crossed a restart only by the time of day.

**Fix.** The uptime that mends card48 finishes this file too.

**Cost.** As for card48.

**Test.** Its script in `testing/known/settled`, and `short_boots_add_up_to_the_wait_for_a_last_row_and_for_deleting`.
