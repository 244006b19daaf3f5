# Choosing archives: measure the line with padding, and refer gateways to fast ones

**The problem.** Two thirds of the archives in `home-servers` and `field` are on thin lines, and gateways chose among all alike. A
gateway of 4 Mbit/s that needs two seconds took up to 18 at an archive of 10. With the thin archives made `dial_only`, so that none
could be chosen, `home-servers` went from 1.2 to 1.07 and `field` from 1.70 to 1.4. That is the most that choosing can give.

## How an archive knows

| | Why not, or why |
|---|---|
| From the traffic that it carries | A mesh's first storm is its first traffic, and the fast gateways are done before anything is learnt. An idle fast line and a thin one look alike. |
| From its catching up | That measures the way down. A first archive is bound by the way up, which in `field` is a tenth of it. |
| From what its peers see of it | Then one archive speaks of another, and can slander it. |
| In the roster, beside the site | A new gateway would know before its first dial. But a profile is a fixed array, so gateways of the first release could no longer read the roster, and a line changes more often than an admin signs. Not built. |
| **By sending padding** (`sync/speeds/trial.rs`), or from `--uplink` | It takes two to four seconds at each start, and needs no operator. |

It took three tries to measure a line of 5 Mbit/s, in `field`, among 30 archives that had all just started.

| The round trip that is taken off a burst's time | The 20 thin lines read, in Mbit/s |
|---|---|
| Each connection's quickest heartbeat | 5 to 17, and five seconds too late |
| The lower quartile of those | 4 to 20 |
| **That of an empty piece sent just ahead of each burst** | 4.6 to 5.6 |

We guessed that only some heartbeats had been delayed. All had: an archive that listens has just shaken hands with 37 peers,
through the very queue in question. A line of 10 Mbit/s with a queue of 60 ms reads 5 to 9, because a burst overflows the queue. That is good
enough for a factor of four. Padding also broke the test that a refill fetches each byte once, by 2.6 MB. It was right to fail,
and an archive that is refilling now neither sends nor gets any.

**Thin is relative:** a quarter of the archives, and at least three, are four times as fast. So those that remain never have more
load for their speed than the thin ones had, a mesh of equals has no thin archive, and two liars decide nothing.

## How a gateway knows

A table of every archive's speed would cost radio bytes at each change, and would be hearsay about thirty. A referral is three names, about
25 bytes, picked by the gateway's own affinity. At a fast archive an empty sync carries none.

At first only thin archives referred, and none could name itself, which made lying pointless. It failed in `field`: a gateway whose first choice was fast knew
nothing, lost its connection, and went on at a thin one. Standbys were thin too. Now any archive refers a gateway that is
uploading, so a liar can name itself, and the lie is bounded instead: by the first failure, the next referral, or 24 starts.

## Whether to move at once

A gateway that has never synced hears only after three round trips, and moving costs three more and all that was in flight. It moves if the thin line
would need more than *k* round trips for its backlog. Each cell is p99 over floor; worst gateway; link bytes.

| *k* | `home-servers` | `field` |
|---|---|---|
| 0: all move¹ | 1.15; 2.6; 1.189 | 1.55; 3.6; 1.196 |
| 1 | 1.19, 1.28; 3.2, 3.8; 1.122 | 1.39, 1.40; 4.1, 4.1; 1.172 |
| 2 | 1.14, 1.15, 1.17; 2.4, 2.7, 2.9; 1.124 | 1.46, 1.53; 3.0, 4.0; 1.170 |
| 4 | 1.14, 1.16; 3.2, 3.3; 1.123 | |
| None moves¹ | 1.36; 3.7; 1.111 | 1.51; 3.9; 1.183 |

¹ With declared lines, and when only thin archives referred.

We took 1.5. Between 1 and 4 the differences are hardly beyond the noise.

It adds four messages and sixteen constants, and removes none.
