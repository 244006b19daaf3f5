# Choosing archives: measure the line with padding, and refer gateways to fast ones

Status: replaced in part by [first copies first](first-copies-first.md), for measuring a line in bursts

The bursts below have since given way to [the line's own gauge](first-copies-first.md), where the present figures are.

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

That test later failed 3 of 96 runs on a busy machine. Counted by kind of frame, the excess was 1.9 to 2.5 MB of padding from the other spare, and nothing
was fetched twice. Have-lists were compared at housekeeping, and by the first, after 250 ms, that spare had all but its largest objects. They are now compared
at each heartbeat, the first of which comes ahead of any batch. No trial began in 96 traced runs. An archive that lags is noticed up to 8 s later than it was.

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

## The rules, as they were built

**An archive knows its uplink before the storm.** It sends padding for three seconds, or 6 MB at most, and reads its gauge, at each start and every hour, unless its
operator has declared it or it is refilling, and it tells the other archives. A line is **thin** if a quarter of the archives that listen, and at
least three, are four times as fast. A thin archive is the last choice as a partner or a standby. While any is thin, an archive **refers** each of
its gateways to the fast keepers that come first in that gateway's own order, so they stay evenly spread. The gateway keeps that on its
disk, and dials them first. If it is at a thin archive already, it moves once, and only if its backlog is worth a handshake. A referral changes the order of
dialling and nothing else. An archive that fails the gateway, or makes it queue for long, is struck from it, and it lapses after 24 starts.

## What a liar gains

A hostile archive can:

- claim a fast line that it has not. That gets it one share of the gateways among the fast archives, which are at least a quarter of all,
  and it loses each one that it fails (`an_archive_that_boasts_gets_one_share_of_the_gateways_and_loses_those_referred_once_it_fails_them`)
  or keeps waiting (`an_archive_that_boasts_and_then_does_its_best_loses_those_referred_in_its_first_storm`).
  It speaks to other archives only of its own line, and fewer than three liars cannot make another's look thin
  (`two_liars_cannot_make_an_honest_line_look_thin_and_no_number_can_an_ample_one`);
- refer a gateway that has come to it to itself, or to an accomplice. That ends when they fail the gateway, when another archive refers it, or after 24 starts
  (`a_liar_that_says_that_only_it_and_its_accomplices_are_fast_cannot_keep_that_up`). Witnesses take no notice of referrals;
- ask a gateway to send one batch at a time (`no_window_is_so_small_that_it_stops_a_backlog`), or to move to an accomplice, which it does ever more seldom (`two_archives_cannot_pass_a_gateway_back_and_forth`);
- claim an idle line, be given third copies to carry, and drop them. Each such batch is a few seconds late (`we_send_the_third_copy_ourselves_if_the_carrier_is_out_of_reach_or_gone_or_never_does`);
- spoil the start of a parcel that a failover has cut. The gateway then sends that one from its start (`an_archive_that_spoils_the_start_of_a_cut_parcel_costs_it_only_one_more_upload`).

## The figures

Packet links, 8 cores, medians of three, with the worst run in brackets. These are from before the line's one budget replaced the rules for load.
*Declared* gives every archive its true `--uplink`, by the workload's `declared`. *Synced once* is `after_sync`, with nothing declared: it is the
usual state of a fleet, whereas the workloads as they stand have only gateways that have never dialled.

| | p99 over floor | p99 wait, s | Worst gateway | Link bytes |
|---|---|---|---|---|
| `home-servers`: before | 1.23 (1.26) | 18.7 | 3.8 (6.2) | 1.113 |
| Measured | 1.17 (1.17) | 17.9 | 2.2 (2.4) | 1.125 |
| Declared | 1.13 (1.19) | 17.3 | 2.2 (2.5) | 1.123 |
| Synced once | 1.09 (1.09) | 16.6 | 1.6 (2.0) | 1.103 |
| The target | 1.08 | | 1.7 | 1.10 |
| `field`: before | 1.46 (1.79) | 31.3 | 5.9 (6.4) | 1.195 |
| Measured | 1.43 (1.44) | 29.5 | 3.6 (3.8) | 1.179 |
| Declared | 1.43 (1.43) | 29.5 | 3.8 (4.2) | 1.185 |
| Synced once | 1.34 (1.35) | 27.7 | 3.8 (4.1) | 1.143 |
| The target | 1.35 | | 3 | 1.15 |

Declaring gains nothing over measuring. A gateway that has synced once gets about all that choosing can give. **A new gateway misses every target,** and
in `home-servers` it pays 1% more bytes to move. Convergence there did not change: 120 s before, and 125 after. Nor did the dearest empty sync, at 3,508 and 3,443
bytes. One run each of `rough-storm`, which has no thin line by this rule, gave 1.40 before and 1.36 after. Apart from the first two rows, runs were ended
at the last receipt, so they did not check the promises.

With an early form of the one budget, and no delegating of the third copy, `home-servers` converged in 92 s but gave 1.31 (1.34) for new gateways, and 1.05 and 1.07
for those that had synced once. `field` gave 1.43 and 1.44, and 1.34 and 1.37.

A new gateway could hear a round trip sooner, inside the handshake and before it has sent anything. That was not tried.

It adds four messages and sixteen constants, and removes none.
