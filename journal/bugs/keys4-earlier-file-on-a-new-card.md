# keys4: on a new card, an earlier file overwrote a later one

**Found by** a model that tested keys and orders.

**How it showed.** After a card was wiped, `on-receive` loaded a second admin's older program over the newer one. Both showed as applied.

**Cause.** Only the card knew which order had delivered which name.

**Fix.** The description has [traces of the deliveries](../traces-of-deliveries.md), and a card that is reminded takes them in.

**Cost.** A description grows by up to about 270 bytes once one admin's files have been delivered. A file that is older than eight later ones is refused by a new card, and has to be sent again.

**Test.** `no_later_card_lets_an_earlier_file_overwrite_what_the_first_delivered`.
