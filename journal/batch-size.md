# A batch is half a second of the link, and at least 64 KiB

Status: current

**The problem.** An object waits for the end of its batch, so large batches cost time. Each batch has a
signature and three receipts, about 500 bytes, so small ones cost radio. The storm allows 5% of the one and 3%
of the other, on links of 256 kbit/s and 4 Mbit/s at once.

## The options

`storm.toml` without its history, on 8 cores, three runs each. The losers are in
[experiments/drain-variants](../experiments/drain-variants/README.md).

| A batch is | p99 over floor | Worst gateway | Link bytes | Archive CPU a copy, µs |
|---|---|---|---|---|
| One object | 1.009, 1.011, 1.020 | 1.21, 1.29, 1.31 | 1.033, 1.034, 1.038 | 606 to 637 |
| 256 KiB | 1.136, 1.139, 1.140 | 1.03, 1.03, 1.04 | 1.018, 1.018, 1.018 | 298 to 336 |
| **Half a second, 64 to 512 KiB** | 1.005, 1.008, 1.008 | 1.08, 1.12, 1.14 | 1.022, 1.023, 1.024 | 416 to 535 |

Each fixed size misses one of the two limits. The rate comes from receipts: all that was replicated while one
batch was out, over how long it was out. A fast link so reaches the largest size within a few batches, and 2
million tiny objects need only a few thousand signatures.

## When to cut

When the socket has room, and never on a timer. A lone object leaves at once; a backlog is cut as it drains. The
window is two round trips plus three seconds of the link, so a late receipt does not leave the radio idle.

## Wrong guesses

- We expected one object a batch to have the best p99. It does not: its extra bytes are time too.
- The least size was 48 KiB at first. It rose to 64 because packet links were at 1.099 against a limit of 1.10.
  That alone was not enough; see [failover.md](failover.md).
- We ran the first comparison four labs at a time on one disk. Its stalls gave the unchanged design 1.26, and the
  figures were thrown away.

**Left.** At 9,600 bit/s, 64 KiB is 55 s. `bad-links.toml` is at 1.08 all the same, but its worst gateway is 1.3.
