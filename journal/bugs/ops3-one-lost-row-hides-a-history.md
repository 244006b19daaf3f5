# ops3: one rotten row hid all of a log's earlier rows

**How it showed.** A model that tested the operator's tools found it. 1,000 rows were replicated, and a later one rotted on the card after its file had left. `get --stale` gave 1 row of 1,003, and said that the gap began at byte 0.

**Cause.** Marks prove nothing across a gap, so all before one was taken for another history.

**Fix.** A gateway goes on with a key only while the file has all that it saved under that. So the parts that the last part's own disk saved are of its history, and are laid before the gap. That also holds while a backlog arrives newest first.
A read that touches the gap still needs `--stale`, even after `write-off`, since no gap is closed in silence (P39).

**Cost.** The parts of a file with a gap are gone through three times.

**Test.** `no_row_that_has_arrived_is_hidden_in_any_order_of_arrival`, which no longer excuses a file with a gap.
