# W49: a loss came to cast doubt on a file that was proved later

**How it showed.** A copy of a gateway sent its newest object, and was gone before its backlog. The other copy heard of that, and saved a file, which read with no warning. Once it had saved as far as that object's position, the file was called perhaps short or old.

**Cause.** A version is later than a hole if it is later than the batch after the hole. Every batch that began at that position was taken for that one, and the surviving copy's own was later than the file.

**Fix.** If some of those batches lack their predecessor, only they count (`is_proved_later_than`).

**Test.** `what_is_proved_later_than_a_dead_backlog_stays_so_when_its_card_saves_past_that` got the warning without the fix.

**Cost.** One more look at the catalog for each hole, where positions have not ruled it out.

**Attacked.** A dead backlog was not tried again. The random histories of [W87](W87-loss-of-a-cards-first-objects.md) showed files in doubt that were saved after the loss of a card's first object, which that fix ends.
