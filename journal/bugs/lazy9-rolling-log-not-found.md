# lazy9: a trimmed log was "not found", and its copy was deleted

**How it showed.** A model that tested lazy laptops found it. A logger dropped its oldest row. The marker and the dropped row overtook the new file, so the name read as nothing, and `get -r` kept 1 row of 6,000.

**Cause.** That of [gate2](gate2-merge-overtakes-its-rows.md), but the rows are in two files.

**Fix.** The marker names both, and counts once both have arrived.

**Test.** `no_row_that_has_arrived_is_hidden_in_any_order_of_arrival`.
