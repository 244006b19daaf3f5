# Two floods: a restatement closes what it has seen

Status: current

## The problem

A thief fills the archives with one flood, and a gateway with another. The recovery key restates on the archives' roster, and the gateway must take that too. Since [ten years had to fit](turnover.md),
[two such floods](attack-on-turnover-and-standby.md#two-floods) weighed 231 MB together and needed 14 restatements, and the second one's pasts took up to 155 MB.

Those are two faults. One is in the weight, which no later release may raise. The other is in how pasts are stored, which any release may change.

## The weight

We had blamed the pairs of concurrent records. But every term that is not a plain sum does the same, and most did so at `412e7ab7`. These are sums, and the room after one restatement is 25 MB.

| The archives' flood, and the gateway's | The term | Together |
|---|---|--:|
| Two chains of 28,800 | Concurrent pairs | 231 MB |
| 2,000 appointments, and a chain of 28,800 | Records by appointments | 130 MB |
| 50,000 repeated removals, and that chain | Records by repeated removals | 200 MB |
| 21,000 made-up machines each | The discount is given once, and further machines cost more | 47 MB |
| Only one flood, whose last record removes 8,000 machines again | Nothing bounds the record that fills a roster | 30 MB |

So the idea that we had noted, to weigh only what a record has seen beyond its deepest parent, would have mended one row of five.

| Option | |
|---|---|
| More room for each restatement | It would take 200 MB, and the thief could fill that with plain bytes. |
| Each record pays only for its own past | The discount and the room for turnover are still shared. Nothing would bound the checks against records that it had not seen. |
| Two sums: what restatements have seen, and the rest | The next restatement sees both floods, and they are weighed against each other after all. The model showed that. |
| A sum for each set of restatements | It works, but for the last row. Every restatement weighs all history again. |
| The gateway drops its flood | That may hold a removal which nobody else has. The thief can end every flood with one. |
| **What a restatement has seen is *closed*, and weighs nothing** | Chosen. |

A node holds the closed records whatever they weigh, since it must take a restatement's past. The weight only decides whether it takes more. So it is now of the open records alone, against the same room as before.
The gateway's own flood weighs what it did before the restatement, or less, and the room has grown by 16 MiB.

An open record still pays for the closed records that make it slow or large: two bytes for each appointment that it had seen, a byte for eight repeated removals of those admins, and the pairs that its admissions and removals make.
For each closed record that it had seen and its deepest parent had not, it pays 512 bytes, and at most the bit for each that earlier releases asked. So no roster weighs more than it did in any release, and none that had room is now full. No rule of membership has changed.

`experiments/model/floods_model.py` plays two rounds of two floods. It passed 300 histories, and catches each of five planted mistakes. It checks that the gateway has room, that the weight does not go by the order of arrival, and that only a restatement lowers it.

## The pasts

A past was a list of gaps, or bits from the first gap on, and each record had its own. Now it is its last word of bits, and shared blocks of 2,048 before that. A record's past takes new memory only where it differs from its deepest parent's.
A question is still one look, so the weights that bound time did not have to be worked out again.

| Two floods of 12,000, in the unit test | Before, by `pasts_model.py`'s sums | Now |
|---|--:|--:|
| One chain after the other | 27 MB | 0.13 MB |
| By turns | 36 MB | 0.27 MB |
| By turns, in layers of four | 36 MB | 1.06 MB |

We had turned down a tree of bits because each record would copy a path of 350 bytes. Keeping the last word outside the tree makes that one record in 64.
At first the slowest forgery of `costs.rs` took twice as long to check, since each intersection built a set anew. It no longer does so when nothing would change, and takes 4 s as before.

## On real processes

Each flood filled a real gateway or three real archives, on loopback, in a test build. Such a gateway takes about 24 MiB with no flood, most of which is code. One restatement was enough in each run.

| Each flood | The gateway's peak before the restatement | After it | Runs |
|---|--:|--:|--:|
| A chain of small records | 35 to 39 MiB | 46 to 47 MiB | 6 |
| 8,000 admissions and removals, and then such a chain | 51 MiB | 69 MiB | 1 |
| 4,500 of those with 18 trusted runs each, and the chain | 48 MiB | 68 MiB | 1 |

The first figure includes up to 5 MiB of the archives' flood, which a full gateway holds in case a restatement follows it.

The first runs showed an older fault. A gateway holds back a long group of records until its next tick. Once it had room it offered a batch whose capsule named those records, was turned down three times in 5 ms, and left that archive before any tick.
Three of six runs stayed so for two minutes. It now sends them when a batch is turned down, and none of the next eight stalled.

## What is left

- **A gateway that holds two floods is past its 32 MiB,** and one that uses all the room for turnover can be. Ten honest years already take about that, a thief can sign two such histories, and a gateway keeps whole records. No weight that admits one such history can refuse that. Keeping closed records on the card would mend it, and needs no change of weights.
- **A flood that no restatement has seen may need one that has.** That is so if its last record weighs over 16 MiB, or if three or more gateways each bring their own. Each further restatement closes at least one.
- **A thief who still has a member's help after a restatement has more room than before,** by what the closed records weighed. So memory can grow with the square of the restatements, where it grew with their number.
  We could not take the closed records off the room, since the room must grow with each restatement if it is to hold what filled it before.
- **Checks against closed records that a record had not seen are not weighed.** Each is one look. By a sum, the worst two floods take three billion, as they did before.
