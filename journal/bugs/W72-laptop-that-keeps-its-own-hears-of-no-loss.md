# W72: a laptop that keeps only its own never heard of a reported loss

**How it showed.** The newest version of a file rotted on a gateway. A laptop with `keep = "own"` read the older one with no word, even while it ran. A tester who acted as the operator found it.

**Cause.** Reports went only to followers, and such a laptop follows nobody.

**Fix.** An archive that a laptop asks for some producers' runs first sends the reports of those that have ever signed for a loss (`share_losses`). The read then asks again, as in [W57](W57-first-read-misses-a-loss.md).

**Test.** `a_laptop_that_keeps_only_its_own_stops_for_a_reported_loss` got the older version without the fix. The tester's script finds all well with it.

**Cost.** About 500 bytes from each archive, for each such producer that a read on such a laptop covers. The alerts that it shows for those gateways are as old as its last read of them.

**Attacked.** A tester played 24 of the random histories of [W87](W87-loss-of-a-cards-first-objects.md) with laptops that keep only their own. None gave an older version in silence.
