# W57: the first read of a laptop that had been shut missed a signed loss

**How it showed.** Every archive had the report. The laptop's first `get` gave the older version with no word, and its second exited 3. A tester who acted as the operator found it.

**Cause.** A report counts only against answers that archives gave after it, or objects that have just come would pass for lost. This one came with the answers.

**Fix.** A read asks once more if the reports that came meanwhile would change a log's holes (`would_differ`).

**Test.** `the_first_read_of_a_laptop_that_was_shut_stops_for_a_reported_loss` failed without the fix. The tester's script finds all well with it.

**Cost.** One more round trip for such a read.

**What it had hidden.** A gap that a gateway had reported as held up, and then found unused, went on warning of a rumoured loss. `a_gap_that_a_start_had_to_leave_stops_no_read_once_the_card_reads_again` had passed on a first read, and now failed.
An earlier report is now read with the gaps that the latest calls unused (`a_gap_that_was_reported_as_held_up_is_no_loss_once_it_turns_out_unused`).

**Attacked.** In the random histories of [W87](W87-loss-of-a-cards-first-objects.md), each read was made by a laptop that had been shut. Only that bug showed.
