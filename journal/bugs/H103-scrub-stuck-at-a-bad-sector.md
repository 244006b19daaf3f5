# H103: a scrub never got past a bad sector in the midst of a batch

**How it showed.** A tester saw an archive's `verify` make 469,000 failed reads of one bad sector in a segment, and exit 1. The routine scrub takes the same steps, so it would have found no rot from there on.

**Cause.** After a record that it cannot read, a reader looks for the next. It tried to read 256 KiB ahead, and if that failed it read only a header's 21 bytes, and moved on by 13.
A running node's disk answers later, and keeps about 8 MiB of answers, among which each failure counted as 256 KiB. So the first were forgotten after a few dozen, and the scrub began that batch again, for ever.

**Fix.** Near a bad sector a reader goes a sector at a time. A failure counts for no more memory than it takes. A scrub that has stepped over 256 KiB of damage keeps its place when it has to wait.

**Test.** `a_scrub_gets_past_bad_sectors_in_a_few_reads_of_each` has one, 40 and 2,000 in a row. Without the fix it was stuck at one.

**Cost.** None that is known.

**Attacked.** A tester gave a running archive's segment 3, 92 and 181 unreadable blocks under a real ext4, and three overwritten stretches each time. `verify` ended in about a second, and the next found no damage. All 240 objects were then read from that archive alone.
With three unreadable blocks in a gateway's outbox, in three runs, `sync` failed and reads exited 3. All 100 objects arrived intact once the blocks could be read.
