Status: current

# A start without the wait

**This is a model, and nothing on this page is built.** The product still waits as [the check at a start](one-start-check.md) says. Nobody but its author has attacked the rule.

## The problem

After a start, a gateway's first page waits until each of the first 64 addresses, and of the first 64 members, has answered or has been dialled in vain. On a narrow link, one row from a stopped node
took 9 s and 9.5 kB among thirty archives. After 120 had been replaced, and with a fifth dark, it took 37 s and 45 kB. Those figures are of `412e7ab7`.

We proposed two rules. An archive that has signed its own retirement would hold up no start. Nor would one that a quorum, counted by seniority, has not heard for as long as today's wait.
The condition was that no announced removal is missed, whatever a thief has admitted. **Neither rule holds as it was proposed.** One narrower rule does.

## The rule that holds

1. Each archive that was given to `init` has a **seat**. The recovery key admits those before the first admin, so no thief's can be among them. A mesh that was founded with fewer than three has no seats.
2. An archive's operator may have it sign one **retirement**, which names an **heir** by its key. The heir takes its seat. No roster record causes a retirement, chooses an heir, or moves a seat. A gateway takes one retirement for each key.
3. A seat's holder **vouches** with a finding over the gateway's nonce. The finding must be certain, and the gateway must have every record under its heads. It also says which archives the signer has not heard for as long as today's wait.
   That covers every archive that was ever admitted, whatever the roster now says of it. The signer may not call one unheard merely because it has stopped trying it.
4. **An address is not dialled if the holders of more than half of the seats call its archive unheard.** A holder of several seats counts once. A seat whose holder is dark, dead or unknown counts against.
5. Everything else stays. The other addresses are dialled, `has_read` is still needed, a retired archive that is left running goes on taking records, and all keep their turns within the 25 syncs.

So a retirement excuses no dial by itself. A retired archive that is off is unheard, like any other.

There are at least two vouchers, and at most one is hostile. The other has made a certain read since the start, so the gateway has every announced removal, and the dials could add only unannounced ones.
The assumption is stronger than today's in one way: a seat that a liar leaves to a thief's archive is hostile for good, and so is one whose retired holder's key leaks. The model has one such archive in a mesh's whole life.

**What we give up** is an unannounced removal whose holders are cut off from a voucher, though the gateway could have dialled one. It is heard within 25 syncs, and not before the first batch. The threat model must say so when this is built.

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

## The smallest change that would build it

- **One new message,** `Retirements`, which carries statements of (archive, heir, signature). A command on the archive's own machine signs one. Archives keep and trade them, and a gateway keeps them on its card.
  They are no roster records, so nothing that an admin signs can make or void one. No existing message can serve, since none outlives its signer's machine.
- **`Finding` gains `unheard`,** under its signature. It has a bit for each archive that was ever admitted under the signed heads, in order of id. It must not use the four-byte prefixes of `WitnessesAreSilent`, which a thief can match by grinding keys.
- **`quorum/inquiry.rs`** also gathers the findings of most of the seats. `quorum/absence.rs` cannot supply the bits as it is, since it forgets those that are not members, and keeps its times across restarts.
  A holder must go on dialling removed archives. It could spare those that have retired, if a retired archive that runs dials the holders itself.
- **`publisher/findings.rs`** keeps each certain finding's bits beside its heads, and drops them in `try_afresh`.
- **`clearance.rs`** gains `is_excused(archive)`, which is step 4, and `unheard` filters by it. `inquire_early` and `advance` must then ask for findings whenever an address is unheard, and not only while `has_read` is false.
  `has_read`, the dials and a laptop's check do not change.

By arithmetic, sixteen findings over 150 archives are about 1.5 kB at each start, and 120 retirements are about 15 kB once. Nothing was measured on a link.

## What the model leaves out

It has no clock, so "unheard for as long as today's wait" is simply being dark or across the split, and nothing flaps. It takes the certain read and the hand-over from [their own model](lists.md): a read is certain with N − W + 2 answers,
the list holds none of the thief's archives, and no archive has an old disk. Each archive has one address. An operator never names a thief's archive as heir by mistake.
Laptops, exports, restatements and the 25 syncs are not in it. Today's wait is our reading of `clearance.rs`, and was not compared with the program.
