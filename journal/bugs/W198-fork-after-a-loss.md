# W198: a fork that came after a loss hid it

**How it showed.** It is what the fix of [W197](W197-fork-hides-a-loss.md) left, and was found in making that. Two holders of a name's latest version were emptied, and the third lost it, so reads warned.
The gateway's card was then put back to before that version, and saved something else at the same position. The archive's `damaged` ended, and `get` gave the older version with no warning.

**Cause.** An archive noted how many different objects it had held at a position at once. It never had both, so the count was as it had been.

**Fix.** `data/held` also notes which life wrote each stretch (`store/lives.rs`). Twins are of one life, and a card that is put back begins another. So a position that has had two lives has had two objects,
and is noted in layer 1. From there W197's fix does the rest. A start notes the life of each tip, for what an earlier build stored.
Layers now tell objects apart by life as well as id, so that a thief who signs one object under two capsules raises no alarm.

**Also weighed.** The lost batch's id would raise an alarm for ever when the same objects come back in another batch. The objects' ids, or all lives, would grow without bound.

**Tests.** `a_fork_that_comes_after_a_loss_does_not_hide_it`, `what_another_life_puts_in_the_place_of_a_lost_object_does_not_stand_for_it` and `the_life_of_a_tip_is_noted_though_an_earlier_build_stored_it`
fail without it. `twins_in_the_place_of_lost_objects_end_the_damage` and `one_object_under_two_capsules_is_no_damage` hold it to no false alarm.

**Cost.** `held/` has a new form of record, `[producer, [], [[[start, end], life], ...]]`, which earlier builds skip. A commit's note gains one for each producer, in the same write. The protocol is as it was.
An archive keeps up to 256 stretches for each producer: by estimate, 5 MB of memory for 420 gateways. A start reads a row of the index for each run.
A loss that was written off takes a second `write-off` if another life then saves at its positions.

**What that left.** Only the 256 highest stretches were kept, and a life lasts a day at most. After 260 later lives, a fork still ended `damaged`.

**Second fix.** A batch's life is noted again as it is lost, from its row in the index. Up to 256 more stretches are kept for lost positions.

**Third fix.** That still failed if the index was lost with the batch. Our objection to keeping all lives was wrong: a life takes 30 bytes, beside its capsule of 2.4 kB. Only the memory needs a bound.
So the lives that leave it go to `held/lives-PRODUCER`, 128 at a time. A commit reads that file when a new life comes to a position that was held before. The special case for lost positions has gone.
`nor_does_it_hundreds_of_lives_later_with_the_index_lost_too` is the test.

Two more are by reading, and not shown by a test. A running process that is copied with its memory forks within one life, which this does not see.
What an allowance keeps out ([W105](W105-whole-without-what-was-declined.md)) is still told to readers by position alone.

**Attacked.** A tester got no false `damaged`, lack or warning in 51 runs of random forks and 4 under load, with kills, couriers, removals, lost segments, deleted indexes, upgrades and downgrades. Six more, which had archives of the first release, did not finish; the one that was traced was waiting in the harness.
The build before W197 skips the new record. A full disk and cold stores were not tried.

**The script.** The one in `testing/known/settled` has 260 later lives. It is heavy, so CI does not play it.
