# W108: rows that two copies of a card both gathered passed for a new write

**How it showed.** A tester found it in seed 960037 of `testing/together`. A card was copied while it held rows. One copy sent them, and its logger began the file again. The other then got its link.
Reads went back to the older file, and warned of a conflict.

**Cause.** Each copy gathered the rows into a new object of its own life. Nothing then showed that the second copy's was older than the first's new file.

**Fix.** Rows that were held before a start go as they are, if another disk has been heard of since. They so keep their place in the order. To hear of that in time, a gateway asks for a gathering only once its archive has welcomed it.
A reader would still have warned that only a later card had sent them. It no longer does if the earlier card published their mark, as it does by gathering them.

**Test.** `rows_that_were_held_when_a_card_was_copied_are_no_later_than_what_the_other_card_saved_next` fails without the fix. Without the wait for the welcome it failed in 2 runs of 12.

**Cost.** Those rows take more radio, once. Gathering begins a round trip later. A copy that gathers before it has heard, as for an export, is still a disk that saved the name unaware of the other, and a read warns.

**Attacked.** A tester put back an image with held rows on real processes, and the Python reader agreed with `get`. A neighbour is [W132](W132-write-with-no-row-is-gathered.md).
