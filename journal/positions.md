# An object's position is given when it is saved

Status: current

**The problem.** "An object in two batches counts once", yet an archive has no index by hash. And a gateway
that is restored from an image must not send again what it has published since. The design gave positions at
publishing, after the producer had learned its log's end. Working through restores showed a hole in that:

1. A gateway is restored, and saves `w`. An image is taken.
2. It learns that its log ends at 200, and publishes `w` there.
3. It is restored to that image, finds no batch at its old cursor with `w` in it, and publishes `w` at 201.

`w` now has two positions, and no archive can tell without an index by hash.
[`positions.rs`](../crates/store/tests/store/positions.rs) plays those steps against a real store, with a model of
that rule and then with the real outbox. The store counts four objects where there are three, and then three.

| | Twins | A wiped gateway | A restored one |
|---|---|---|---|
| At publishing, after learning the end | Anywhere in the log | Must fetch every manifest to be sure: 130 B an object of history | Never forks |
| **At saving, from a random start** | Always at the same position | Starts a new stretch, and asks nothing | Forks, which costs about 200 B in each have-list for good |

We chose the second. A position costs 5 more bytes in a message, twins are counted by comparing only batches
that overlap, and the question after a restart is one query: "which batch has this id at this position?"

It also took the fsync out of publishing. A signed batch is not written down before it leaves: after a crash it
is found again by that same query, so the path that handles a restored disk is the one that runs every day.

**Its price.** An outbox from an earlier process cannot send until that query is answered, one round trip.
Objects saved by the running process can go at once.

The simulator clones, restores and wipes gateways, and checks that each archive's count is the number of
distinct ids on its disk. The first option was only modelled, so it has no figures.
