# H29: twin batches put a whole history below three

**How it showed.** An archive had one batch of an object, and had yet to fetch the twin that the others had. It raised `below_three` at
once, for the gateway's whole history.

**Cause.** A claim counts along the chain behind its tip, and counted for nothing while we had another batch in that tip's place.

**Fix.** The census remembers each archive's runs as it could last place them. While a run that has grown from one of those has a tip that
we lack, the earlier run still counts. And a position that three live archives claim, under whatever tip, has not *fallen*: it gets the 30 s
of any new object.

**Test.** `a_twin_that_is_yet_to_be_fetched_does_not_put_the_history_behind_it_below_three`. Without the remembered runs the history is
below three, and the alarm is raised.

**Cost.** Memory for one more have-list of each archive.

**Still open.** A twin that takes more than 30 s to fetch raises the alarm for its own objects. A node that starts in the middle of this has
no earlier runs to go by. Seed 1587 of `testing/together` was not replayed.
