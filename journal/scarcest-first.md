# The scarcest objects go first, whatever is in flight

Status: current

**The problem.** The design says that objects with the fewest copies are fetched first. That held only at the moment when a request
came free. On a line of 100 kB a second, 100 readings with one copy waited 99 s behind a 12 MB object of the same gateway that had four.
A producer has one request open, a source answers in order, and nothing took a request back for a more pressing one.
[H129](bugs/H129-scarce-fork-waits.md) was the same promise, broken another way: each side of a fork passed for a copy of the other.

## What was weighed

| Option | Why it lost, or won |
|---|---|
| Give scarce requests limits of their own, on top of the others | It leaves them behind a large object on the same connection. It also lets an archive ask for up to three times what its line carries, in a storm, when relays are already late. |
| A lane of its own for scarce answers | It needs a change to the wire and to both ends of every transfer, and mends only the case of one connection. |
| Withdraw every safe request when anything is scarce | Most answers end within a second, and their bytes on the way would come twice. One slow source of scarce objects would idle a fast line. |
| **Withdraw only a request that is held up, and only if it is in the way** | Chosen. No limit changes, and an archive with no large object arriving and no request in a queue does as before. |

None of the three that lost was built. The reasons are from the code.

A request is *held up* while it waits in its source's queue, or while that source sends a large object. It is *in the way* if it has the
producer's only request, the last of the line's budget, or the connection that the scarce objects must come by. `follower/fetch/displace.rs` finds that out by trying:
it sets the held-up requests aside, chooses as if they were not there, and puts back each one that still leaves room. One copy displaces two in the same way.
A withdrawn large object resumes from what has come of it. An archive that has lately let us down displaces nothing, since a made-up claim has the fewest copies of all.

**A wrong guess.** The first version went by the copies that a request had when it was made. Its tests passed, and on real processes the readings still waited 98 s.
An archive that has been cut off hears the others one at a time, so the safe object had been asked for as one with a single copy. Open requests are now counted again each time.

## Forks

A claim that fewer than three archives make is now compared before any safe gap, if we hold other batches where its chain goes on. That is a fact, and no guess from positions.
The fear had been a look-up in the index for each archive that only lags, at each ranking. Such an archive is now settled by its first comparison, so the look-ups are as many as before.

**What is left.** Where we hold neither side yet, positions are all that there is. A scarce side then waits for the safe objects at the same positions, and for no others.

## Tests

`a_safe_transfer_gives_way_to_scarce_objects_of_the_same_gateway`, `a_transfer_gives_way_that_was_asked_for_before_the_other_holders_had_been_heard`, `a_safe_transfer_gives_way_to_another_gateways_scarce_objects_only_if_they_need_its_source` and
`the_scarce_side_of_a_fork_is_asked_for_before_safe_objects` each failed without the change.
