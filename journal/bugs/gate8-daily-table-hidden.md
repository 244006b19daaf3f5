# gate8: a daily table with a constant header or footer was hidden by the next

**How it showed.** A model that tested the watcher found it. `export.csv` was written whole each day, and `get -r` gave only the last day, in silence.

**Cause.** The gateway took a serial number in the header for the first row, and "288 records" for the last. Any file that shared such a "row" and was no shorter became a version.

**Fix.** A shared opening no longer counts as a shared row, and a table of dated rows ends with its last dated line. Readers likewise take the first dated line for the first row, or they would have warned that each day shares the serial number. Days that an earlier release hid stay versions, and [their name warns](../leaving-a-listing.md).

**Test.** `a_daily_table_stays_listed_whatever_its_header_and_its_footer`, and `no_row_that_has_arrived_is_hidden_in_any_order_of_arrival`.

## Today

**It came back.** [The four rules](../four-rules.md) folded every file that never grew, and this script was changed to accept the warning. A model that read the known issues against the tests' history found that.

**Fix.** By [the rule for tables](../tables-that-stay.md), which also has the cost, a table stays listed if the next lacks most of a sample of its rows. Only lines with the form of those in the middle are sampled, so no header or footer is.

**Test.** Its script in `testing/known/settled` demands every day again, with no declaration, and fails on `2e17df333`. `a_daily_table_stays_listed_whatever_its_rows_look_like` tests the rule.
