# W12: a backlog that died with its card was said to be on its way

**How it showed.** A gateway's card died while its backlog drained, and was put back from an image. Reads said "still on the way", and `write-off` did not end that. Each new save took one off the count, until the warning ended with the loss never told.

**Cause.** Holes were worked out from positions alone, and the image saves into the same positions as the dead card did.

**Fix.** `Losses::is_left_behind`: a run whose predecessor has not come has lost it, if a run that begins before it has a later era. Only another disk can sign that. It stays lost when the positions are filled, unless they are filled from a life that the
run's own disk had: an image that has the backlog sends it in batches of its own.

**Test.** `backlog_that_died_with_a_card_stays_lost_while_an_image_of_that_card_fills_its_positions` found no word of a loss without the fix.

**Cost.** The warning says "at least 1 object", since the rest cannot be told from the image's. What the image saves below the dead card's last position is doubted too, until it is saved again beyond that.
While a running clone has the later era, its original's backlog is called lost until it has arrived.

**Attacked.** The image had 20 of the backlog's 50 files, and sent them. The loss was told after one more save, and still after 40 more.

**The rest of it.** A gateway that was wiped or put back, and had saved nothing since, had signed nothing that showed it. Now its report has a signed *takeover*: its new era, and the positions that it has waiting
(`publisher/account.rs`). A reader gives up what an earlier era left outside those. With nothing to send, the gateway visits once more to say so, and `sync` waits for that. A courier's file carries it too.
`recover read` had its own, shorter reckoning of holes. Both now use `holes_of_log`.

`a_new_card_that_has_saved_nothing_gives_up_the_backlog_of_the_last` and `recover_read_tells_of_a_dead_cards_backlog_whose_positions_an_image_has_filled` both fail with the program of 30c94f91.
It costs about 100 bytes at each visit, from a wipe until the next batch is replicated, and always on a gateway that shifts. An archive of an earlier build drops the signature of such a report, so a loss in it only warns.

**Attacked again.** A loss at the end of a log, and then an image that fills its position, gave an older version in silence. That is W47.
