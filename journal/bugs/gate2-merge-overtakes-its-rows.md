# gate2: a merged log was hidden before its rows had arrived in the other file

**How it showed.** A model that tested the watcher found it. `today.csv` was appended to `year.csv` and deleted. The small part that said so overtook the bulky one, so 8,640 announced rows were in no listing, and `get -r` deleted the analyst's copy.

**Cause.** The marker did not say where the rows had gone, and readers and mirrors believed it.

**Fix.** By [the rule of leaving](../leaving-a-listing.md), the marker names the bytes that have the rows, and counts only once they have arrived. A mirror deletes a copy last, after finding each of its lines in its other copies.

**Cost.** Files that an earlier release merged are listed again, with a warning, until one `settle` for their gateway.

**Test.** `no_row_that_has_arrived_is_hidden_in_any_order_of_arrival`. For the mirror, `a_copy_is_within_others_only_if_they_have_each_of_its_rows_as_often`.
