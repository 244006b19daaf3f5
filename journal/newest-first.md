# The newest first: plan the backlog's ids, and jump

Status: replaced in part by [a log for each priority](priorities.md), by which it applies within each log

**The problem.** A reading saved during a flood waited behind the whole backlog. But each batch names the one before it,
and that chain is what keeps a have-list to one run for each producer. A batch that leaves early has nothing to name.

## The options

| | |
|---|---|
| Name nothing | One more run at every reconnect, for ever. A gateway that syncs hourly meets the limit of 2,048 in three months |
| A closing batch names the one *after* it | Nothing to plan. But a run's tip would no longer commit to all of the run: two closers look alike, so archives could differ for ever, and a thief could rewrite what lies under a trusted tip. Curing that makes runs a graph, in the store, the census and the roster |
| Number the log in the order of sending | Always one chain. But twins are found by position, and readers find holes by it |
| **Work out the backlog's ids without signing them** | No new bytes, and nothing changes outside the publisher. It costs one more read of the backlog, done while offline |

Only the last was built. The attack on the format had advised the second, because a plan can be voided. That happens when
the backlog needs a cover, whose ids depend on a chain that exists only in memory. It costs one run for each hole that is
open at the removal, and not one for each reconnect or restart. `--trust-through` stops at such a break, which trusts less.

## What it took

One run each on packet links, with `rough-storm.toml` less its history, and with its ten thin archives made fast,
since those still collapsed at the time. In seconds:

| `fresh_wait_s` | p50 | p99 |
|---|---|---|
| In order | 14.1 | 76.6 |
| Jumping, with a lane for the newest | 3.6 | 30.5 |
| And the two changes below | 2.8 | 29.5 |

- **The newest page waited behind backlog.** It may not leave until the roster check is back, and meanwhile 45 kB of older
  bodies had filled the socket. One lost packet among them held it up for seven seconds. Only 12 kB go in that round trip
  now. On links of 1.4 s the median for the backlog's newest object fell from about 10 s to 6.6.
- **A write during the dial took its place.** The jump is now to what was newest when the link came up.
- Batches that were cut before a jump could not be cut the same way after a restart, so their ends are saved with it.

The tail is gateways with round trips of 1.4 s whose archive or link fails: see [failover](failover.md).

## A disk that is put back at each boot

A gateway with a read-only root returns to one image, and so to one position. Each boot forked its log there, and
archives take 32 forks. A higher limit only delays that, and every batch that is stored costs a read of each fork.
Starting each process at a random position gives every honest gateway a run for each restart. So a disk that learns that it
has missed eight eras shifts its positions, to follow its last life. The first eight boots do not, so that whatever the
image had yet to send is published where adoption will look for it.
