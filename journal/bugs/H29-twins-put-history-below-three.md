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

**Attacked.** Seed 1587 of `testing/together` passed four runs of four, which is little evidence: it used to fail one in ten. A twin is at
most one small batch, so to slow it by 30 s took a line of 4 kB/s. There the archive found its peers dark first, with or without a twin.

**Later.** A twin that took over 30 s to fetch still raised the alarm. That was [H48](H48-slow-twin.md), and is fixed.
