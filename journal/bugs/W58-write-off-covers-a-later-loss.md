# W58: a laptop's write-off covered the next loss too

**How it showed.** A gateway lost an object, and a laptop wrote that off. The gateway lost its next object. `get` exited 0 with the old warning, and `ls` said nothing. A tester who acted as the operator found it.

**Cause.** A loss was written off by its first position alone, so a hole that grew stayed written off.

**Fix.** Its end is noted too, from the log or from the report, in `losses-written-off`. What earlier builds wrote off has no end, and stays as it was.

**Test.** `a_write_off_does_not_cover_the_next_object_that_is_lost` failed without the fix. The tester's script finds all well with it.

**Cost.** A loss that is written off before its gateway has found all of it takes a second `write-off`.

**Attacked.** A write-off on a laptop covered the loss of the next card's first object, which is part of [W87](W87-loss-of-a-cards-first-objects.md). It also covered a loss that an image had at the very same position. That read exited 0, and warned that the version may be old.

**The rest of it.** A write-off now also notes the objects that their gateway has named, each with its life (`data/files/named-losses-written-off`). A hole that had one of those, and now has another, is not written off.
`a_write_off_does_not_cover_what_an_image_loses_at_the_same_position` never saw exit 3 for the second loss without that. A write-off by an earlier build, or of a loss that nothing names, still goes by positions.
