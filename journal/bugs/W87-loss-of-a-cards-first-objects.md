# W87: the loss of a card's first objects was forgotten

**How it showed.** A gateway got a new card, and the first version that it saved there rotted. Once its operator had run `write-off` on the gateway, reads gave the old card's version, with exit 0 and no word.
If the old card had ever had a loss, they did so at once. They did too where a log had an earlier loss, and a courier's file told of another behind the objects that it carried.
A tester who attacked [W47](W47-image-fills-a-loss-at-the-end.md) and [W58](W58-write-off-covers-a-later-loss.md) found it.

**Cause.** Nothing says where an outbox began, so no batch shows such a loss. Nor does a report say that the log is done, while anything waits. Only the alert told. That ends with a write-off, and any other loss passed for its cause.
The hole that stood for it lay at the end of the log, so it also stopped reads of what was saved later.

**Fix.** A report already names the last lost object, under a signature of its own. That is now a hole wherever the log has nothing at its position, and no other hole has it (`named_loss`).
A card that has sent nothing is placed among the others by the era in its report, so what a later card saves is not in doubt. Since [W116](W116-loss-on-a-card-that-was-put-back.md), that card must have heard of the loss.

**Test.** The last three tests of `answers/reported.rs` each got exit 0 without it. The tester also played 96 random histories of saves, rot, syncs, couriers, write-offs, new cards and images on real processes.
None gave an older version in silence. Two of the first 72 had done so without the fix.

**Cost.** No format changes. Such a loss from before now stops reads, until a laptop writes it off.

**A card that only exported.** Such a card never heard of another, and has no era in its report. Once the next card had visited, the newest card in the log was taken to be the later one, and a read gave its older version in silence.
A developer who went through these pages showed that on real processes. The fix of W116 ends it. `the_loss_of_a_card_that_only_ever_exported_outlasts_the_visit_of_the_next` failed in five runs of seven without that, and in none of 30 with it.

**What is left.** An earlier build does not name its lost object, so only its alert tells. See also [W111](../what-a-card-signs.md#what-earlier-releases-left).

**Attacked.** Another tester read the change, and played 24 more random histories of saves, rot, write-offs, new cards and images on real processes. None gave an older version in silence.

**The Python reader.** A developer found that it had no such rule, nor any for a gap in a log, and so gave the older version with exit 0. FORMAT.md now says how to tell both, and it names the station and exits 3.
It does not work out which files are safe all the same. A checker later took that out, and the two tests of `LostVersion` in `tools/reader/tests` each got exit 0.
