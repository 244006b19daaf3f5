# Reconciliation: runs of chained batches, and walking back at a fork

Status: current

**The problem.** A gateway holds thousands of objects and has twenty new ones. An archive holds millions.
A reconnect must cost what differs, in bytes and in CPU, and a radio pays for each round trip.

## What was measured first

From [the research](research.md): bytes both ways, and round trips.

| Difference | Inventory | Negentropy | Rateless IBLT | Have-lists |
|---|---|---|---|---|
| 0 of 6,667 | 213k | 321, 1 | 49, 1 | **46, 1** |
| 20 of 6,667 | 214k | 1.6k, 2 | 1.4k, 1 | **698, 1** |
| A fork, 20 each side | 215k | **2.9k, 2** | 3.1k, 1 | 4.3k, 3 |
| 6,000 of 2 million | 64M | 730k, 3 | 433k, 1 | **201k, 1** |
| CPU ms, 100 of 20 million | | 268 | 4,006 | **0.15** |

Have-lists won everywhere but on forks, so the design was have-lists, with negentropy as the fallback.

## What was built

A run is `(start, end, base, tip)`, and the tip's hash is its fingerprint, since each batch names the one
before it. That leaves three ways to resolve a tip that we do not know:

| | Cost of a fork | Code |
|---|---|---|
| Negentropy over the producer | Two round trips, and a pass over all its batches on both sides | A second protocol, a second index order, and state for each session |
| List the batch hashes in the range | One round trip, and bytes in proportion to the whole run | Two messages |
| **Ask for the chain behind the tip, newest first, doubling the step** | log₂ of the branch in round trips; at most twice the branch in bytes | One flag on `Want` |

The third was built; the other two were reasoned about and not built for batches. It needs nothing new: once
the first batch of the branch is in, the store has a run with a hole before it, and holes are fetched anyway.
Forks come from restores and clones, and are settled between archives, where round trips are cheap.

An empty sync is 1,583 bytes, of which TLS is 732 and three signed answers about 450. It is the same at
20,000 objects and at 20 million ([GROWTH.md](../docs/GROWTH.md)).

## Wrong guesses

- Doubling was first going to fetch oldest first. With a limit on each answer, that asks for the same
  shared batches for ever and never reaches the branch.
- One run for each leaf, back to the root, looked simpler than splitting runs at every fork. But then a
  claim that lags behind a tip cannot be placed without a walk, and the census does that 12,000 times.
- "The set only grows" was taken to mean that whatever a node has listed is in the digest. An unreplicated
  object can lose every copy after one analyst has listed it, and that analyst then never agreed with anyone.
  A random fault workload found it. It now reports the loss, and gives the archives' digest.
