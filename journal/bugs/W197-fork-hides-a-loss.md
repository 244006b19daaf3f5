# W197: the other side of a fork passed for what an archive had lost

**How it showed.** A tester of the core found it. A card was put back, and saved a name again at positions that the old card had used. An archive then lost that version's segment.
`verify` said "Intact", there was no `damaged`, and `recover read` gave the older version and exited 0. With the two other holders emptied, `get` gave the older version with no
warning, and the gateway was not asked for its copy. That is [W29](W29-shortened-segment.md) and [W101](W101-read-errors-on-the-last-holder.md) again, behind a fork.

**Cause.** All that judged a loss compared positions, and the old card's objects had the same ones.

**Fix.** The store counts the different objects at each position, as *layers* (`store/layers.rs`): layer 1 has the positions with a second object, and so on. It had their ids already, to count twins once.
`data/held` notes the layers, and a lack names its layer. A reader drops a lack only if it lists as many different objects there, and otherwise warns for every name of that station, since a fork's sides have no order by position.
`recover read` counts the layers in the folder, and `remove` heeds them. An archive that has lost a side, and sees it on no other, asks the gateway when that next visits it. An index of an earlier build is counted at the next start.

**Also weighed.** To wait for the lost batch's id, or to count runs, would raise an alarm for ever over a lost batch of twins, and over objects that come back in other batches.

**Tests.** `the_other_side_of_a_fork_does_not_stand_for_what_an_archive_has_lost`, `a_lost_side_of_a_fork_is_no_damage_once_it_is_back` and `a_gateway_sends_its_side_of_a_fork_again_once_the_last_holder_has_lost_it`
fail without it. `a_lost_batch_of_twins_is_no_damage` and `a_lost_side_of_a_fork_is_damage_until_its_objects_are_back_in_any_batch` hold the store to its count.

**Cost.** A range in `held/`, in a `Pong` and in the reply to `Runs` may have a third number, which earlier builds skip. A producer's row in the index gains a field. Both grow by a range for each stretch in which a fork's sides differ.
A reader or a go-between of an earlier build cannot check the signature of a passed-on reply that has such a number. So while an archive with no address tells of a lost side of a fork, it passes for dark to them, until they are upgraded.
Claims cannot tell a fork's other side from twins, so `write-off` gives a lost side up even if another archive has it. It is fetched all the same.

**What it left.** A count does not show that one object has taken another's place: see [W198](W198-fork-after-a-loss.md).

**Attacked.** 23 random runs raised no false `damaged` or lack. They had twins, restored and wiped cards, kills, lost, cut and rotten files, deleted indexes, removals, and upgrades from three older builds in mixed meshes.
The first start after an upgrade counts the forks: with 3,000 forked batches it took 10.6 s, against 0.2. An archive that loses a suspect side of a removed thief that is at its bound of 32 forks does not fetch it again, so its `damaged` stands until `write-off`.
Cold stores, thousands of forks and a lying archive were not tried. By reading, a liar beside a thief's 2,048 runs could make each reply to `Runs` slow.
