# known4: one rotten bit lost many unsent files

**Found by** a model that replayed the known issues.

**How it showed.** Twenty similar files were put with no link. One flipped bit in the first lost all twenty.

**Cause.** The later ones were deltas of a base that had one copy.

**Fix.** [An unsent base is kept twice](../safe-deltas.md#an-unsent-base), which takes that much more room.

**Test.** `rot_in_one_unsent_file_costs_none_of_those_that_are_like_it`, and `a_base_outlasts_a_flipped_bit_anywhere_and_its_second_copy_goes_once_it_is_replicated`.
