# The first three copies: a star, and bodies that leave with the handshake

Status: replaced in part by [all the uplinks](all-the-uplinks.md), for who sends the third copy, and by [long uploads](long-uploads.md), for forwarding

**The problem.** A gateway uploads once, and needs three receipts. The floor allows four round trips.

## Star or chain

In a star, the first archive sends to two partners. In a chain, it sends to one, which sends to the third: half
the first archive's upload, for one more hop. Three runs each, on 8 cores
([experiments/drain-variants](../experiments/drain-variants/README.md)):

| | `storm.toml`, no history: p99 over floor | worst gateway | `dark-third-calm.toml`: p99 over floor | worst gateway |
|---|---|---|---|---|
| **Star** | 1.005, 1.008, 1.008 | 1.08, 1.12, 1.14 | 1.116, 1.131, 1.136 | 1.40, 1.44, 1.44 |
| Chain | 1.006, 1.009, 1.010 | 1.12, 1.18, 1.18 | 1.114, 1.120, 1.137 | 1.29, 1.36, 1.75 |

That is a tie. We had expected the chain to win on 100 Mbit/s archives, but every archive is first for some
gateways, so each uploads the same either way. The star stays because of failures: the first archive knows which
partner is late and asks another, where in a chain it cannot tell which of two hops is stuck. Asking another
wastes nothing, since every archive needs the batch in the end.

## Not waiting for the roster

A page may not leave until three archives have shown their roster, but bodies may.

| | p99 over floor | Median wait, s |
|---|---|---|
| **Bodies leave with the end of the handshake** | 1.005, 1.008, 1.008 | 6.85 to 7.00 |
| Nothing leaves before the welcome | 1.026, 1.027, 1.028 | 7.22 to 7.29 |

The gain is one round trip, as expected. It pays for most of the framing.

## Forwarding while receiving

The design has the first archive forward bytes as they come. It forwards a batch once the batch has arrived,
and before its own fsync. For small objects that is the same thing. For a large one it adds the time to send it
twice between archives: by arithmetic, 2 s at 100 Mbit/s for 12 MB, beside 375 s of radio. So we did not build it
at first. That was a mistake, for another reason than speed: see [long uploads](long-uploads.md).
