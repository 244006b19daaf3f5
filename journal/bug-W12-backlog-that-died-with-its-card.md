# W12: a backlog that died with its card was said to be on its way

**How it showed.** A gateway's card died while its backlog drained, and was put back from an image. Reads said "still on the way", and `write-off` did not end that. Each new save took one off the count, until the warning ended with the loss never told.

**Cause.** Holes were worked out from positions alone, and the image saves into the same positions as the dead card did.

**Fix.** `Losses::is_left_behind`: a run whose predecessor has not come has lost it, if a run that begins before it has a later era. Only another disk can sign that. It stays lost when the positions are filled, unless they are filled from a life that the
run's own disk had: an image that has the backlog sends it in batches of its own.

**Test.** `backlog_that_died_with_a_card_stays_lost_while_an_image_of_that_card_fills_its_positions` found no word of a loss without the fix.

**Cost.** The warning says "at least 1 object", since the rest cannot be told from the image's. What the image saves below the dead card's last position is doubted too, until it is saved again beyond that.
While a running clone has the later era, its original's backlog is called lost until it has arrived.

**Attacked.** The image had 20 of the backlog's 50 files, and sent them. The loss was told after one more save, and still after 40 more.

**Still open.** A gateway that is wiped or put back, and has saved nothing since, has signed nothing that shows it. Its backlog is "on the way" until its next save. `recover read` does not tell of the loss once the positions are filled.
Seeds 500807 and 501960 of `testing/together` still fail, since in both the gateway saves nothing more. It would have to say that it has given the hole up, and sign that: an unsigned report is any archive's to invent. That was not built.
