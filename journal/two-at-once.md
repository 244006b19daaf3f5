# Uploading to two archives at once

Status: current

**The problem.** Failing archives cost `rough-storm.toml` about 0.2 of its p99 over floor, and 8% of its bytes. A gateway that
uploads to two at once need not wait to notice that one has failed. Would that pay?

We asked a [prototype](../experiments/two-at-once/README.md) before changing the product. It has the kernel's TCP, the lab's links and
archives that really freeze and die, but no relays and no live writes. Its README has every variant.

| Means of twelve runs | p99 over floor | p99 wait, s | Link bytes | Link bytes in a clean storm |
|---|---|---|---|---|
| **One connection** | 1.33 | 60.2 | 1.180 | 1.083 |
| Two, with a window each | 1.41 | 55.1 | 1.245 | 1.110 |
| Two, that take one window in turns | 1.30 | 57.1 | 1.198 | 1.097 |
| One, and a standby that takes over | 1.28 | 57.1 | 1.194 | |
| One, and any batch resumes anywhere | 1.29 | 58.4 | 1.162 | |
| One, with TCP Fast Open | 1.26 | 57.1 | 1.183 | |
| One, with both | 1.23 | 55.5 | 1.163 | |

**It lost.** For one failure it does what it was meant to: a slow gateway whose archive freezes is 6 s late, and not 19. But two
connections meet twice the failures, each of which throws away a window and part of a batch. And every drain pays for the second
connection, in radio bytes, whether or not anything fails.

**Wrong guess.** We expected the ratio and the seconds to move together. Two at once shortens the wait by 5 s and makes the ratio worse, because
small objects overtake large ones, and the floor follows the order of replication. So the gain was in the order, which one connection can have too.

The last three rows are upper bounds. [A cheaper failover](cheaper-failover.md) says what became of them in the product.
