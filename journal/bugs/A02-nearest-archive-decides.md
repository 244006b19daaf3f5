# A02: the nearest archive alone decided a read

**How it showed.** With three archives, all up, a hostile one that was 100 ms nearer than the others had `get` give an old version in
silence, or "not found".

**Cause.** The roll call ended once all but two had answered. It also gave up on a dial after 1.5 s, and on a question after 5 s.

**Fix.** It does without one archive at most, and only if all the others have answered and are whole. Otherwise it waits for each question
until the engine finds its archive silent, and 10 s for a dial.

**Test.** `the_nearest_of_three_archives_does_not_decide_a_read_alone` got "was not found" from the earlier program. The unit tests of
`roll_call.rs` have the new rule.

**Cost.** A read takes as long as the second slowest archive, and as the slowest while any is dark. If two dials hang, or one does while
another archive is dark, a command with no running node waits 10 s.

**Attacked.** With a liar that answers first and claims too much, rather than too little: see [A13](A13-made-up-tip-stops-reads.md).
