# record7: after a merge and a `sync`, a day's rows were listed twice

**How it showed.** A model that checked a record of clients' requests found it. `sync` exited 0, and `get -r` then had the day in both files, in silence.

**Cause.** The marker waited for the look after the one that saved the rows.

**Fix.** It is saved by the same look. That is safe now, since it [counts only once its rows have arrived](../leaving-a-listing.md).

**Test.** `a_merge_is_announced_by_the_look_that_saves_its_rows`.
