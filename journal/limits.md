# Limits that are meant for a thief

Status: replaced in part by [room for ten years](turnover.md), for the roster's bounds

**The problem.** Every 96th `put --wait` in a loop took 30 s: an archive passed on 32 challenges for each archive in 20 s,
and dropped the rest without a word. An emptied archive charged a gateway's history to its allowance, and stopped repairing.
A hostile archive could spend an honest gateway's allowance by offering one batch again and again. Each limit had been tested
against its thief, and none against its busiest honest user.

## Challenges: bound what is outstanding, and not how often

| | |
|---|---|
| Raise the share | A faster machine meets it again. |
| Say "later" when it is spent | One more message and one more timer, and the honest loop still waits for the period to end. |
| No limit | One visit of 30 bytes buys up to 64 signatures, as fast as a thief can write. |
| **One at a time for each machine and archive, and the next waits** | Chosen. An honest gateway waits for its answer anyway. Two constants and an expiry are gone. |

Only the last was built. That ended the stalls, but the loop was still slower than the first release's, because each `put --wait`
began a round of witnesses, with two writes to the card. It no longer does: rounds come at a start, and at each sync.

Release builds took turns, put by put, on six archives and a machine that was busy with other work. Compare only within a row.

| 1,500 `put --wait`: median; p99, in ms | First release | This one |
|---|---|---|
| With a round for each | 10.1; 31.6 | 11.3; 39.0 |
| Without | 12.6; 34.4 | 11.6; 32.5 |

## The allowance: charge what is stored, once

The charge was made when a batch's signature had been checked, which anyone who has seen the batch can repeat. Now its cost is
worked out there and paid when the store takes it, if the store lacked it. The cap on suspect bytes works the same way, and so
lost its list of recent batches. A second hole turned up on the way: unfinished uploads counted too, and any archive can forward
those in a gateway's name. They now give way instead.

Repair needed three archives' claims, which a mesh of three can never show after a loss. The claims of all but two of the live
archives now do. **That has a price:** where three are live, one hostile archive with a stolen gateway looks just like the last
holder of history. A full disk is loud and can be cured, and a lost object cannot, so repair wins.

Two wrong guesses. Counting archives that were "not yet known to be dark" failed, since a dead one then blocks repair for the
first ten seconds, and that is when history is fetched. And "history is free until we have caught up" is not enough: two emptied
archives catch up with each other before the survivor returns. So history is also what archives claimed when we first met them.

## The allowance, as it was built

Each producer has an **allowance**, 100 GB a month unless an admin sets another. An archive takes up to three
months' worth at once, and then declines and alerts. It charges only what it stores, once. It never declines what three
archives have, or all but two of those that are live, and history that it copies is free. A machine that is out is bound by its cap instead.

## Every such limit

Tests with no file named are in `testing/attack/tests/attack/limits.rs`. A dash means that the honest case was argued from the
code, and has no test of its own.

| Limit | For whom | The busiest honest user | Its test | What is said when it bites |
|---|---|---|---|---|
| One challenge at a time | A stolen gateway that asks for signatures | `sync` in a loop | `a_gateway_that_syncs_without_a_pause_has_every_challenge_answered` | It waits its turn. |
| Allowance: batches | A producer that fills archives | An emptied archive; a gateway back after two months | `history_beyond_the_allowance_…`, `history_costs_nothing_…`; `allowance.rs` | `Decline`; alerts `over_allowance`, `batch_refused` |
| Allowance: a large upload | The same | A gateway in whose name an archive has forwarded | `what_an_archive_forwards_in_a_gateways_name_…` | The same alerts |
| Allowance: notes | A stolen laptop | A rewrap: about 1.3 kB a capsule | – | `over_allowance`. They are asked for again. |
| 1 GiB of suspect bytes | A removed gateway | None: trusted batches do not count | `gateways.rs`, for a batch that comes twice | `suspect_cap` |
| 2,048 runs of a producer, 32 side by side | One that forks on purpose | A gateway that is wiped daily | `a_gateway_that_is_wiped_every_day_for_a_year_is_never_refused` | `Decline`; `fork_refused` |
| 65,536 runs in a have-list | An archive that invents runs | 12,000 gateways, beside 32 thieves | `follower/have.rs`, `follower/tests.rs` | **Was silent.** Eight runs each are now assured; `list_full` |
| 16 strangers' connections | Anyone | 420 gateways that an archive has not heard of | `a_crowd_of_new_gateways_…` | The oldest is closed, and dials again. |
| 20 s for an outsider | The same | A gateway that hears of its readmission by slow radio | `peers/lifecycle.rs` | **It applied to that gateway's own end too,** and no longer does. |
| 5 MiB of pending records | The same | A member's are merged frame by frame | `cli/tests/attack/admins.rs` | Closed, and counted as `too_much` |
| 2,048 handshakes; 128 MiB of uploads | A flood | The storm | `cli/tests/attack/network.rs` | The oldest handshake is closed. Uploads wait unread. |
| Four connections of one machine | A flood | A gateway and its clone | `cli/tests/copies/returning.rs` | The oldest is closed. |
| 1 MiB unread; 16 MiB at most | One that asks and never reads | An analyst on a thin link | `query/answer.rs` | It is not read until it reads. |
| 512 queries; 48 passed on | A stolen laptop | An analyst with many reads open | `an_analyst_that_asks_more_at_once_…` | A reply to each: `Behind`, `Unreached` |
| 1,024 batches to read back | One that asks for receipts | A partner after a failover | `an_archive_that_is_asked_for_more_receipts_…`, with small batches only | A receipt, or `Lack` |
| 512 relays of a publisher; 8,192 batches asked for | A flood | It has 256, and asks for 2,048 | By the constants | Closed, and counted as `too_much` |
| 256 delegated relays | A hostile archive | A thin archive in a storm | – | **Nothing.** It finds the third itself, a second or more later. |
| 64 spools waiting for the disk | A flood of offers | An archive that relays a storm to a stalled disk | `transfer/tests.rs`, for a bystander | `Decline`, or `Resume` |
| 4 MiB of notes waiting; 1 MiB of early envelopes | A hostile archive or laptop | A rewrap of all history | `turns.rs` | Nobody waits for them, and they are pulled later. |
| 64 witnesses in a visit | A stolen gateway | A gateway names about six | `publisher/tests/witnesses.rs` | It dials the rest. |
| 8 MiB of roster; 12,000 members; 64 analysts | A stolen admin | Thousands of removals | `cli/tests/revocation/floods.rs`, for the thief | The command refuses; `roster_flooded` |
| S3: 128 connections; 256 unfinished uploads | A local client with no keys | A parallel copy | – | `SlowDown`, for uploads |
