# Later deliveries pushed a failed order out of the docket

**How it showed.** An order that a gateway had refused, or whose command had failed, was `unknown` in `orders` after 32 later deliveries.

**Cause.** A docket listed its last 32 ends, whatever they were.

**Fix.** Up to 16 earlier failures stay listed besides, within the format's 256 outcomes. They go under the floor as before, so a docket that lists them and one that does not agree on what has ended. A removed admin's are not kept.

**Not chosen.** Trimming successes first within the 32. Old failures would then hold their places for ever, and push out deliveries that no laptop had yet heard of.

**What stays open.** A seventeenth old failure pushes out the first. A success still leaves the docket after 32 later ends.

**Tests.** `a_failure_stays_listed_however_many_deliveries_follow`, and the two after it.
