# K1: deltas on a lost base were confirmed

**Found by** earlier checks, and reproduced by a model that replayed the known issues.

**How it showed.** With one bit flipped in each copy of a file, `put --wait` confirmed its next version, which nobody could read.

**Cause.** Nothing asked for a base when a delta was confirmed.

**Fix.** [Some archive reads each base back](../safe-deltas.md#a-replicated-base), and the gateway sends it again if none can. A file goes whole if the gateway has no copy of its base, which costs radio under a small disk budget.

**Test.** `a_base_that_has_rotted_unnoticed_on_every_archive_is_sent_again_before_its_delta_is_confirmed`, `a_file_goes_whole_if_the_gateway_has_no_copy_of_its_base`, and the simulator's `--confirming`.
