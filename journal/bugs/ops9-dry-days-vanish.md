# ops9: twelve dry days vanished when a gateway was replaced

**How it showed.** A model that tested the operator's tools found it. A rain gauge's rows had only the time of day. The new gateway's first dry day hid all twelve earlier ones, and `get -r` renamed their copies onto it.

**Cause.** A reader hid any file whose bytes began a file of a later disk, as if it had been moved there. The mirror renamed one copy over another.

**Fix.** By [the rule of leaving](../leaving-a-listing.md), equal bytes hide a file only if they are unlikely to recur. A mirror never renames onto a copy.

**Cost.** Such days stay listed with a warning that they may share rows, which S3 refuses until it is settled.

**Test.** `no_row_that_has_arrived_is_hidden_in_any_order_of_arrival`.
