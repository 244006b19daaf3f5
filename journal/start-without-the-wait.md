Status: current

# A start without the wait

Seats are built, in a simpler form than the one that we first modelled. "Today" on this page is `412e7ab7`, which waits as [the check at a start](one-start-check.md) says.

## The problem

After a start, a gateway's first page waits until each of the first 64 addresses, and of the first 64 members, has answered or has been dialled in vain. On a narrow link, one row from a stopped node
took 9 s and 9.5 kB among thirty archives. After 120 had been replaced, and with a fifth dark, it took 37 s and 45 kB. Those figures are of `412e7ab7`.

We proposed two rules. An archive that has signed its own retirement would hold up no start. Nor would one that a quorum, counted by seniority, has not heard for as long as today's wait.
The condition was that no announced removal is missed, whatever a thief has admitted. **Neither rule holds as it was proposed.** One narrower rule does.

## What is built

1. The first 31 archives of [the first list](lists.md) have **seats**, if it has [six or more](attack-on-seats.md). A restatement gives them anew. A gateway goes by the first list only if its own admission came later, so that its ticket had it.
2. `blindmesh retire` has an archive sign a **will**, which names an heir. An admin's record carries it, but no admin can make or void one. The first will to arrive stood, and none counted once the card had its archive's removal. Equal rosters then gave different seats, so a will [now counts only if every removal had seen it](every-write-opens.md#wills).
3. A seat's holder makes its read for a gateway **thorough**: it goes on until every other member has answered, or has been silent for four seconds and six round trips. Silence before the read counts.
4. **A gateway dials nobody if the holders of most seats answer, and three have thorough findings.** Otherwise it waits as before, and a little longer, since it first gives the seats up to six seconds.

An archive that is out gets no roll call. If it runs, it now passes on any change of its roster at once, where it took up to 30 s.

### How that differs from the first model

| The first model | Built | Why |
|---|---|---|
| A new message for retirements, kept in a file and traded. | A record of the roster carries the will. | It reaches tickets, couriers and cards with no new state. |
| Each finding has a bit for every archive ever admitted. | One more outcome of a finding. | A voucher that waits for all that are in touch has their records, so nobody need be named. |
| Most of the seats make certain reads. | Three do, and most only answer. | One honest reader is the whole proof. Answers exist already, and cost an archive one signature and no roll call. |
| Only `init` gives seats. | The first list and restatements do. | Most meshes admit their archives after `init`, and a restatement renews worn seats. |

### Simpler rules that we dropped

These were reasoned, and not modelled.

| Rule | Why not |
|---|---|
| The archive signs a roster record itself. | One hostile archive could then flood every roster, which today takes an admin's key. |
| Three thorough findings, and no majority. Seats would hardly wear out. | Three seized archives would be enough. So would three honest ones on the small side of a split, whose quorum a thief has padded. The model has neither, and `--starts` has the second. |
| The list that the archives have voted for. | A thief is an admin, so honest archives hand over to its list. |
| The archives in the gateway's ticket. | A thief who is unnoticed for a day gets into tickets, and a gateway outlives its ticket's archives. |
| The gateway remembers whom it dialled in vain. | It spares no dark member in a storm, and an attacker who blocks one sync spoils every later start. |
| Seats pass to archives that have been members for a month. | That rests on a clock, and on the theft being noticed in time. |

**Seats still wear out,** exactly as the table below says of the first model. We found no cure but a restatement. `remove` says when a seat would be lost.

### The checks

`start_model.py check 200000` plays the built rule too. It excused a dial in no run with an announced removal, and catches three more mistakes: `findings-of-any-member`, `one-finding` and `read-is-not-thorough`.
Of 60,341 unannounced removals, it alone missed 2,145, where the first model missed 5,215.

At first it failed two seeds in 60,000, neither by the seats. The old rule had heard nothing there either, but knew of too few archives to pass `has_read`, and the further dials ended that stall.
A run now fails only if the old rule really heard the removal. There are seven such stalls in 200,000. These figures are from before [the attack](attack-on-seats.md), which changed the rule and the model.

The simulator's `--starts` plays real engines: replacements with and without wills, forged wills, a liar that leaves its seat to the thief, and a thief's archives on the honest list.

A laptop still waits as before. It has just started, so it cannot know who has long been silent.

## The rule that we first modelled

1. Each archive that was given to `init` has a **seat**. The recovery key admits those before the first admin, so no thief's can be among them. A mesh that was founded with fewer than three has no seats.
2. An archive's operator may have it sign one **retirement**, which names an **heir** by its key. The heir takes its seat. No roster record causes a retirement, chooses an heir, or moves a seat. A gateway takes one retirement for each key.
3. A seat's holder **vouches** with a finding over the gateway's nonce. The finding must be certain, and the gateway must have every record under its heads. It also says which archives the signer has not heard for as long as today's wait.
   That covers every archive that was ever admitted, whatever the roster now says of it. The signer may not call one unheard merely because it has stopped trying it.
4. **An address is not dialled if the holders of more than half of the seats call its archive unheard.** A holder of several seats counts once. A seat whose holder is dark, dead or unknown counts against.
5. Everything else stays. The other addresses are dialled, `has_read` is still needed, a retired archive that is left running goes on taking records, and all keep their turns within the 25 syncs.

So a retirement excuses no dial by itself. A retired archive that is off is unheard, like any other.

There are at least two vouchers, and at most one is hostile. The other has made a certain read since the start, so the gateway has every announced removal, and the dials could add only unannounced ones.
The assumption is stronger than today's in one way: a seat that a liar leaves to a thief's archive is hostile for good, and so is one whose retired holder's key leaks. The model has one such archive in a mesh's whole life.

**What we give up** is an unannounced removal whose holders are cut off from a voucher, though the gateway could have dialled one. It is heard within 25 syncs, and not before the first batch.

## The model

[`start_model.py`](../experiments/model/start_model.py) draws one start from each seed, and plays it under today's wait and under the rule.
There are 3 to 7 founders, up to 13 live archives, up to 20 replacements, a split, dark archives, and archives that the gateway cannot dial. The card has forgotten a removal, and may know only the founders.
The thief has up to 30 archives, anywhere after the founders in the gateway's order. It removes any honest ones, and its archive passes on only what hides the removal. One more archive, live or retired, may lie, and may leave its seat to the thief.
Half of the runs dial 8 addresses in place of 64, so that a small mesh outgrows them.

A run fails if a dial was excused and an announced removal was missed, or if an announced removal that today's wait hears was missed. It also fails if an unannounced one is newly missed, though a holder that today's wait dials was in touch with all the honest vouchers.

`start_model.py check 200000` had no failure.

| | Runs | Missed by today's wait | Missed by the rule alone | Missed after a dial was excused |
|---|--:|--:|--:|--:|
| Announced | 139,659 | 25,273 | **0** | **0** |
| Unannounced | 60,341 | 21,014 | 5,215 | 9,515 |

The worlds are chosen to be hostile, so those shares are no forecast.

### Today's wait misses announced removals too

The rule neither causes these nor cures them. In 17,470 of the 25,273, the gateway could dial no holder whose address it had. In the other 7,803 it could, and that holder was beyond the addresses that it dials.
The same happens in the model at the true size. After 120 replacements, a thief removes the thirty live archives and admits three. The first 64 addresses are all dead, the only members are the thief's, and they all answer, so `has_read` is satisfied.
The simulator's `--starts` showed the same of the product, in seeds 13 and 15 of the first sixty.

A start now dials every archive that is out, unless a restatement has left it out. Nothing on a card tells a thief's removals from honest ones, so no shorter list is sure to have a holder.
Our first guess was to dial the seats' holders, but seats wear out, and an old card does not know the heirs.
That leaves 1,191 of the 7,803, all with a window of 8, in which the holder is a member beyond the window. To ask all of 300 members would cost each such start 21 kB, so that stays a known limit.

### What failed

`start_model.py plant` catches all of these 17 within 441 seeds, each in a world where today's wait hears the removal and the rule holds. It catches them too if every run dials 64 addresses.

| Mistake | How an announced removal is missed |
|---|---|
| `retirement-is-enough`, **our first rule** | A retired archive is left running, hears of the removal after it has signed, and is the only holder that the gateway would dial. Signing its heads does not help. |
| `retirement-ends-its-records` | That was our first cure. It loses the same histories, since the archive then never has the removal. |
| `quorum-of-all-addresses`, **our second rule** | If the card knew fewer than 32 honest archives, the thief can have most of the first 64. In an old mesh the dead are most of them, so it would never excuse a dial. |
| `quorum-of-the-earliest-unretired`, `heir-is-the-next-senior` | A thief's archives never retire, so they become the seniors as honest ones do. |
| `quorum-of-any-prefix` | The thief chooses a prefix that is mostly its own. |
| `quorum-of-members` | The thief removes the honest ones. |
| `retired-by-roster-record`, `heir-by-roster-record` | The thief gives itself the seats. |
| `one-seat-is-enough`, `heir-counts-for-each-seat` | One liar is a quorum. |
| `uncertain-findings-count` | The seats are on the small side of a split. |
| `finding-without-nonce`, `finding-without-heads` | The thief replays old findings, or passes on new ones without their records. |

Three more keep every announced removal, and lose an unannounced one whose holder is in touch with the vouchers.

| Mistake | What it does |
|---|---|
| `quorum-excuses-all` | It skips every dial once the seats have vouched. |
| `removed-is-called-unheard` | Vouchers stop trying an archive that the roster has removed. |
| `retirement-behind-a-quorum` | It skips the retired once the seats have vouched. That was our second cure. |

### How often nothing is waited for

`start_model.py rates 1000` has thirty live archives, six of them dark, and nobody hostile. The oldest is replaced first, and is then off. Today's wait is never skipped in any row.

| Replaced | Of those, died without signing | 3 founders | 30 founders | Either, if seats had no heirs |
|--:|--:|--:|--:|--:|
| 0 | | 91% | 100% | The same |
| 120 | None | 92% | 100% | 0% |
| 120 | A tenth | 54% | 51% | 0% |
| 120 | A quarter | 16% | 0% | 0% |

So heirs are needed, and **seats wear out**: an archive that dies without signing takes its seat with it. The rule is then safe and useless. A restatement could name the seats anew, since no thief can sign one. That is not modelled,
and a card that is put back would go on trusting the old seats.

## What the model leaves out

It has no clock, so "unheard for as long as today's wait" is simply being dark or across the split, and nothing flaps. It takes the certain read and the hand-over from [their own model](lists.md): a read is certain with N − W + 2 answers,
the list holds none of the thief's archives, and no archive has an old disk. Each archive has one address. An operator never names a thief's archive as heir by mistake.
Laptops, exports, restatements and the 25 syncs are not in it. Today's wait is our reading of `clearance.rs`, and was not compared with the program.

## The small national storm, in turn with the last release

Release builds without LTO took turns on 32 AMD EPYC cores, each with its own lab and `--links packet --quiet-spell 0s`. `9ccf95d6` has many other changes too, so no gain here is this change's alone.
To save time, [two workloads of reads](reads-wait-for-less.md#in-turn-with-the-last-release) were started on the same machine, about 50 to 85 s after the storm's clock. So they overlapped the end of its live load in some runs.
The third run of `9ccf95d6` was ended by our own time limit, 24 s into its wait for convergence. It has no figures and no verdict. The other five broke no promise, and refused no read.

| `national-small` | `412e7ab7` | `9ccf95d6` |
|---|---|---|
| p99 wait, over a floor of 15.03 s | 1.124, 1.105, 1.115 | 1.071, 1.085 |
| Median wait, s | 8.82, 8.81, 8.78 | 4.32, 4.33 |
| Longest wait, s | 46.4, 44.2, 44.3 | 44.5, 44.5 |
| Worst gateway, over its floor | 5.91, 5.86, 5.84 | **9.63, 8.96** |
| A fresh reading's median, s | 5.64, 5.62, 5.60 | 0.94, 0.73 |
| Its p99, s | 12.6, 13.2, 12.5 | 13.8, 12.5 |
| Link bytes | 1.239, 1.239, 1.230 | 1.172, 1.169 |
| Median read, s | 0.26, 0.23, 0.25 | 0.20, 0.20 |
| p99 read, s | 8.1, 7.2, 9.2 | 0.32, 0.32 |
| Longest read, s | 8.4, 11.4, 10.7 | 0.44, 1.42 |
| Converged, s | 106.8, 107.0, 108.2 | **123.3, 116.8** |
| Processor time for a copy, ms | 1.33, 1.35, 1.40 | **1.73, 1.67** |

The goal of 1.15 is met, but the last release met it too. The median wait is halved. The three figures in bold are worse, and were [traced later](national-regressions.md). `rough-storm` and `churn` were not played.
