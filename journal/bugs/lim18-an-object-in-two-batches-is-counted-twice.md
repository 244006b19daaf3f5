# lim18: an object in two batches is counted twice

**Who found it.** A recorded run, after which it was written down as a limit. A model's review of the limits at `2e17df333` made it a bug.

**How it showed.** With two archives in reach, each counted twice an object that is in two batches, and counted it twice as below three (P13).

**Cause.** A node knows how many such twins a producer has, but not always where. Taken off the wrong stretch, one could hide a loss. So they were taken only off stretches with three copies, or where the same id stood at the same position. With two archives in reach no stretch has three.

**Fix.** Those that are left are taken off the stretches with the most copies, whatever that number is (`follower/census/twins.rs`). Each object then counts once, and with its fewer copies, so no loss is hidden.

**What it leaves.** A node that lacks the batches needs two live archives' word for the number, since one may lie. If only one of two has both batches, it still counts twice. The run that first showed this was not played again.

**Cost.** None.

**Test.** `an_object_at_two_positions_counts_once_though_only_two_archives_are_in_reach` in `follower/tests.rs`.
