# judge1: a gateway takes its own batch for another card's

**Who found it.** The second recording, in one of its first thirteen runs after [every warning needed a cause](K78-recorded-judge-excused-too-much.md).

**How it showed.** For about a second, two laptops said that a station "was removed, wiped or copied". Its gateway had not even restarted. [The run's folders](K82-evidence-was-not-kept.md) showed that it had begun a new era, whose frontier was its own low log.

**Cause.** Objects that were on their way to a slow archive are signed again after a removal, and both batches can land. With several priorities, `Flights::maker_of` knows a released object's batch only if it was the last to carry it.
So the first counts as another disk's, level with this one. The old era's fork then looks left behind, and files that are held back look abandoned.

**Fix.** A batch is also this disk's if the store's copy at its last position has the same object (`maker_by_copies`). A gateway that has dropped that copy, or has `--keep all`, can still give the false warning.

**Test.** Its script in `testing/known`.
