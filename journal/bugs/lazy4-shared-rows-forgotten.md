# lazy4: one listing during a backlog ended the warning of shared rows

**How it showed.** A model that tested lazy laptops found it. After a wiped card, a laptop that had listed meanwhile gave 4,010 rows twice in silence.

**Cause.** That of [lazy3](lazy3-verdict-beside-a-gap.md), with the gap in the later file.

**Fix.** A verdict's key has the gaps of both files.

**Test.** `no_row_that_has_arrived_is_hidden_in_any_order_of_arrival`.
