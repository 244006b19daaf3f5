# alder3: a refusal sends a release that has failed to more gateways

**Who found it.** A model tester.

**How it showed.** The class is BOUND. Two gateways go first with a release that crashes. One goes back, and the office shows that. The other then reports `refused`. The laptop puts a third gateway in its place, which fetches the release, restarts into it, crashes and goes back. No data was lost, and each refusal exposes only one more gateway. It breaks the word of docs/UPGRADES.md that the rest follow once the first have passed. It showed in each of the plays, and the control passed. `2e17df333` does not have it, since it never changes who goes first.

**Cause.** `in_place_of_refusers` in `crates/node/src/upgrade/office.rs` does not look at what has become of the other first gateways.

**Fix.** Nobody takes a refuser's place while one of the first is `went_back` or `failing`.

**Cost.** None that we know of. The rest could not have followed that gateway anyway.

**Test.** `alder3` in `testing/known/settled`.
