# The simulator drives the engine itself

Status: current

**The problem.** The bugs that lose data need three or four faults in the right order, and real processes take a
minute to try one order.

| | |
|---|---|
| `turmoil`, under the real tasks and TLS | Covers the driver too, but pays for TLS on every byte, and every `select!` and thread must be made repeatable |
| **The engine's own interface: frames and the time in, actions out** | About 0.15 s of one core a seed. The driver is left to the process tests |

Only the second was built. The store runs unchanged on a disk in memory that loses and tears unsynced writes. Its
index is in memory there, so it is rebuilt at every start; checkpoints are tested in the store's own tests. The
catalog and couriers are not simulated.

With `--erasure`, analysts rewrap and archives erase under the same faults, and power also fails in the middle of
commits. After every fault, each archive's disk must still open every capsule that it ever did. In the end, a search of
its raw bytes must find no stale seal or rewrap, even after a rollback. The analysts there are stand-ins: the
archives' side is what is tested. It is a second kind of run, so that no seed of the first kind changed.
Its first 600 seeds found that [torn seals were never erased](storage.md). At `4044f96`, 5,000 seeds passed, with 101,336
faults and 100,642 rewraps.

A liar is an honest engine whose frames are rewritten, so the product has no code for lying.

## What it found

`testing/sim/tests/once-failed.txt` has every seed that ever failed, and why. None lost a saved object.

| Run | Failed | Of which |
|---|---|---|
| The first 200 seeds | 13 | Two bugs in the engine, one in the simulator, one in a check |
| 20,000 | 2 | A false alarm, and clones closing each other's connections |
| 100,000 | 7 | A loss hidden by twins elsewhere in the log; a gateway that discounted its archive for good |
| 100,000, after the fixes for attacks | 18 | 15 were one check that was too strict. Two were a new bug: an archive that hung up on every peer for ever |
| 100,000, at `20e2afa` | 0 | 6.9 million objects, and 1.55 million faults drawn, of which some found nothing to act on |
| 3,000, with [forwarding](long-uploads.md) | 11 | An honest sender blamed for forwarded rot. A stray seed also found an archive that kept a gateway for ever |
| 100,000, at `7935704` | 0 | 6.9 million objects, and 1.27 million faults applied. 5,000 more with `--erasure` passed too |
| 85,000, at `0b27b38`, with shared lines | 8 | A lying archive that was much the nearest won every race of dials. It now waits for the others' dials |
| 11,000 with `--erasure`, at the same | 3 | One was that liar. **Two are not understood:** 94032 (an alert stands) and 95261 (an archive never finishes its rewrap). They pass since, which may only be because a change to the protocol changes what a seed does |
| 100,800, with the fix for the liar | 0 | 6.9 million objects |

The fourth row is the lesson. That bug showed in one seed of 50,000, and had passed 500 seeds and every process
test. The 300 seeds in the tests are a smoke alarm: run 100,000 after any change to the protocol.

## Thefts, on fresh seeds

T01, T02, T03, T05 and T06 can each be planted, and `tests/planted.rs` shows that a search finds it. With nothing planted, 100,000 histories of `--theft` passed: 80,000 at commit 47f9e154, and 20,000 a little later.
The searches with real engines take a third of a second for each history, so far fewer were run. At 47f9e154, 4,000 sieges passed, and one of 4,000 eclipses failed ([T19](bugs/T19-exceptions-to-the-25-syncs.md)).
Of the sieges with late responses and budgets ([T24](bugs/T24-honest-archive-blamed-for-junk.md)), no long run has been finished on the final code.

## Wrong guesses

The checks were wrong more often than we expected, and always about the same thing: an object that was never
replicated may lose every copy, and then the alarm should stand. Each check that was changed after failing was
reviewed by someone else, who found two of the changes too lenient and tightened them.

A later review found checks that could hardly fail: any fault at all excused blaming an honest peer for bad bytes,
the count below three had only an upper bound, and a gateway's digest went unchecked once an archive was harmed.
All are exact now. The first try allowed a bad hash only after rot or a garbling liar, and failed 20 seeds of 1,500:
a power cut can tear half a large object on the receiver's own disk, which then counts it against the sender.
