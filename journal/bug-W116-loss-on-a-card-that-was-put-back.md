# W116: a loss on a card that was put back gave the older version in silence

**How it showed.** A tester of the operator's tools found it. A gateway's card was put back from an image, and saved a name. That rotted, and was reported. `get` gave the version that the original card had saved after the image was taken, with no warning.

**Cause.** It is [W47](bug-W47-image-fills-a-loss-at-the-end.md) the other way round. The loss had a position that the original had used too, so all that the original saved further on passed for later.
Readers could not tell which of the two cards had lost it, since an archive took the lost object out of the report that it came in.

**Fix.** The report now keeps it. If the present card names a loss, and another has used later positions, positions prove nothing (`branch_after`). Only what the card itself has published since is later, by its lives.

**Test.** `what_an_image_loses_may_be_later_than_all_that_its_original_saved` got the older version without the fix. It goes by radio, and then by courier.

**Cost.** About 90 bytes more in each report that archives pass on, for a gateway that has ever lost an object.
