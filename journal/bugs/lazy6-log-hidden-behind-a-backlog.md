# lazy6: a log was taken for overwritten while its true successor was backlog

**How it showed.** A model that tested lazy laptops found it. Offline, a logger began its log again and then corrected it. The correction arrived first, and last month's 3,000 rows left the listing.

**Cause.** That of [gate13](gate13-version-aimed-at-another.md).

**Fix.** A label names the files that it overwrote, and no guess hides a file that grew.

**Test.** `no_row_that_has_arrived_is_hidden_in_any_order_of_arrival`.
