# left14: retiring an unclosed gateway strands its files

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** `remove --not-stolen` of a gateway that is not closed strands its unsent files; reads only warn. It takes plain use.

**What it breaks.** B16.

**Cause.** No report can prove that a gateway has nothing left, since it may save a moment later. Only `close` does. We had made its absence a warning, so that scripts which retire a gateway would still run ([a card signs what it has not sent](../what-a-card-signs.md)).

**Fix.** `remove --not-stolen` refuses a gateway that is not closed. `--unclosed` lifts that one check, for a gateway that is dead, and reads then warn as before. We did not leave that to `--force` alone, which also gives up the checks on copies, keys and reported backlogs. A dry run still shows the plan.

**Cost.** A script that retires a gateway must run `close` first, or add `--unclosed`. About fifty of our own tests had to.

**Tests.** `left14_gateway_is_retired_beside_a_file_saved_since_its_last_visit` in `testing/known/settled` no longer accepts a warning, and fails on `2e17df333`. `a_gateway_is_retired_only_once_it_is_closed`.
