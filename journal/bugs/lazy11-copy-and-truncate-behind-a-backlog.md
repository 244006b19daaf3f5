# lazy11: a rotation by copying hid the last rotation behind a backlog

**How it showed.** A model that tested lazy laptops found it. A look fell between the copying and the truncation. While the copy waited for the link, the earlier `level.csv.1` was in no listing.

**Cause.** The empty part that moved the log onto its copy said "version", and readers applied that to whatever had arrived.

**Fix.** The copy keeps its key. The log is merged into it, which counts only once the copy has arrived. The name reads as the earlier rotation until then, so `gate13 --copytruncate`, which waited for that empty part, can no longer be set up.

**Test.** `no_row_that_has_arrived_is_hidden_in_any_order_of_arrival`.
