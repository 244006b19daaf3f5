# An archive's processor time

Status: replaced in part by [sharing work among writes](sharing-among-writes.md) and [bulk and the kernel's cache](bulk-and-the-cache.md), which built what it left undone

**The problem.** With one core each, archives should take 10,000 live writes a second, 650 MB/s of large objects and 500 MB/s of medium ones. [All three are missed](earlier-runs.md#one-core-for-each-archive).
`testing/drivers/cores` measures that. Each object has fresh bytes, since deltas shrink one that repeats. With `--perf` it also writes profiles.

## Where the time goes

**Large objects:** writing to the disk 13%, to sockets 10%, hashing 10%, AES 7%, copies in memory 6%, receiving 5%, fsync 4%, and reading back 4%. No one part is worth much.

**Live writes:** signatures 31%, and fsync 10%. One `put --wait` costs the three archives about 25 messages, 9 signatures and 17 checks of one, since its batch is also announced before it returns.
We take that for the reason why it costs three times what it did at `090a275`, but did not bisect. Nor did we find why medium objects cost a third more.

**A storm** is flat: choosing what to fetch 6%, the census 7%, judging who is dark 5%, the dialler 5%, and signatures 4%.

## What was tried

Figures are for each second of processor time, from one build with switches, on a busy machine.

| | Live writes | MB of large objects | |
|---|---|---|---|
| Before | 1,215, 1,325 | 468 | |
| **Remember good signatures** | 1,378, 1,397 | | Kept. It saves 4 of the 17 checks, for 1.2 MB |
| Let ticks, commits and sends gather | 1,329, 1,296 | | [Left out](../experiments/gathering/gather.patch) |
| Both | 1,524, 1,386 | 425 | |
| Larger writes, and longer turns | | 433 | Left out |
| Forward nothing until it is whole | | 472 | Left out |

Hashing an object only as it arrives would lose the check of what lay idle in a spool, so it was not built.

## What is left

Tuning will not give seven times the live writes. That needs one signature for the announcements of many gateways, which is a change to the protocol, and puts a proof of membership on each radio. [That was tried later](bundles.md), and did not give seven times either.
