# lazy3: one listing during a backlog hid a file from that laptop for good

**How it showed.** A model that tested lazy laptops found it. While a wet morning was still backlog, `ls` took the day for the start of the next, dry one. It stayed hidden after the morning had come.

**Cause.** A comparison covers only what has arrived, and its verdict was stored under a key that a filled gap did not change.

**Fix.** One function makes every such key, and it includes both files' gaps and how many parts have come before them. So a verdict holds only until another part comes. The keys are new, so no stored verdict is used again.

**Cost.** Each laptop compares its files once more.

**Test.** `no_row_that_has_arrived_is_hidden_in_any_order_of_arrival`. It holds a reader that watched throughout against a fresh one.
