# W54: removing a gateway forgot the loss that it had signed

**How it showed.** The newest version of a file rotted on a gateway, which signed for that, and reads exited 3. Once the gateway was removed, every laptop gave the older version with no word. A tester who acted as the operator found it.

**Cause.** Reads left out nearly all that a removed machine had reported, and nodes dropped such reports, so a laptop that had been shut never heard them.

**Fix.** One function, `all_holes`, now turns batches and reports into holes for every machine and every way of reading. What a removed machine has signed of its holes is still kept and passed on. It may be a thief's, so it takes no hole away, and what it adds only warns.

**Test.** `every_laptop_warns_of_a_reported_loss_once_its_gateway_is_removed` failed without the fix. The tester's script finds all well with it.

**Cost.** A thief who signs a loss leaves a warning on that station's older files, until its replacement saves them again.

**Attacked.** A tester played the first script again, with the fix of [W87](W87-loss-of-a-cards-first-objects.md), and all was well. No other form was tried.
