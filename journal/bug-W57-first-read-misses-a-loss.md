# W57: the first read of a laptop that had been shut missed a signed loss

**How it showed.** Every archive had the report. The laptop's first `get` gave the older version with no word, and its second exited 3. A tester who acted as the operator found it.

**Cause.** A report counts only against answers that archives gave after it, or objects that have just come would pass for lost. This one came with the answers.

**Fix.** A read asks once more if the reports that came meanwhile would change a log's holes (`would_differ`).

**Test.** `the_first_read_of_a_laptop_that_was_shut_stops_for_a_reported_loss` failed without the fix. The tester's script finds all well with it.

**Cost.** One more round trip for such a read.
