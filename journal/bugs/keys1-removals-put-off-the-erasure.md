# keys1: each later removal began `retire-after` again

**How it showed.** A model that tested membership, keys and orders found it. With one gateway retired a week, a stolen laptop's seals were never erased.

**Cause.** The period belonged to the live rewrap, and every removal makes that stale.

**Fix.** A stale rewrap's period runs on while its author is a member. At its end the archive erases what that rewrap replaced, and keeps the rewrap. One deadline for each capsule was the first idea, but it would have erased the first rewrap on the word of a later one that nobody had checked.

**Cost.** An archive keeps one more entry in memory for each such rewrap. The file of periods has the same form.

**Test.** `only_the_removal_of_its_author_puts_off_the_end_of_a_rewraps_grace_period`.
