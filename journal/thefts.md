# Ending a theft

Status: replaced in part by [room for ten years](turnover.md), for the roster's room

**The problem.** The cryptography held against an attacker that ignored all policy, and the rules around it did not.
Scripts showed a thief reading new data after the handbook's response in six ways, one of which needed only a full SD
card. Each is now a test in `crates/cli/tests/revocation/`. Hostile archives that keep a gateway ignorant have
[their own entry](witnesses.md).

| The thief, or the accident | The cause | The rule now |
|---|---|---|
| A full card forgot a removal | A failed write was a log line | Room is set aside; nothing leaves until a removal is durable |
| Removed the laptop itself, and kept a second key | "Already removed" ended the command | `remove` takes all that the admin cannot account for |
| Renamed itself, and left a decoy | Only the signer checked names | The first admission fixes name and role, in validation |
| Hid a removal behind 1,030 heads | A change was told by the heads, which are cut at 1,024 | It is told by the count of records; heads lead to every removal |
| A restatement undid an honest removal | Rule 3 voids what it had not seen | An alert, and an analyst is out meanwhile |
| Read the first link from a running gateway | Moves and hashes leave copies | Keys never move, and the stack is overwritten |

## Choices

**Whom to trust after a removal is relative.** The first design had a *Keep* record, which any remaining admin could sign.
But the thief's second key is a remaining admin, and would keep itself. Nor can a rule shut it out: a second key that
removes the stolen laptop leaves the same records as an honest admin that removes a stolen founder. So each admin starts
from itself and the recovery key. The cost is that a third admin may have to run `keep` once for the remover.

**Keeping is admitting again,** and not a new deed. It also survives a thief's backdated removal of the old admin, which a
mere note would not. It costs about 55 bytes a gateway, 23 kB for the fleet, where naming the old admission would cost 32.
A mesh of 10,000 gateways has no room for that until it has been restated once.

**A name given twice at once is nobody's.** Any order on concurrent records is one that a thief can choose its place in.
The old order gave a stale admin's newcomer a river's whole history. Settling a name counts only while its author is an
admin, or the thief would contest and then settle.

**A flood stops publishing.** I looked for a way to always take a removal. Every one failed to a thief that signs removals
of its own dummies, each with a past full of junk, and quotas by author failed to one that makes more authors. Dropping void
records would strand the capsules that name them. So a full roster says that it is full, and nothing is sealed under it.
A stolen admin could already cause an outage until the roster is restated, so this gives it nothing new.

**A restatement's unseen removals.** A list of disowned keys, with all other removals holding, was drafted and then
attacked: any admin removed earlier could start the outage again. An alert alone leaves a stolen laptop reading until
somebody looks. Suspending analysts fails closed, and since each can be suspended once, and the restater never, a thief
cannot keep it up.

**A gateway keeps no reader seals,** where it could have erased them after a grace period. That would have left a week open
to a thief with a gateway and a laptop. The price: if three archives lose a batch before it spreads, and the gateway has
restarted, the bodies come back and only the phrase opens them. The first try had archives ask for such bodies again every
second, over the radio, since they could never hold them. They now keep what comes.

**Allowances are debts that shrink with running time.** A calendar month would need clocks. What three archives hold is always
taken, or the archives would never agree.

**Memory.** Locking the whole process needs a limit that an ordinary user lacks (8 MiB by default), so only the keys are
locked. Plaintext passes through buffers that other crates own, so a gateway wipes every block that it frees.

| Processor seconds to save, in a test build, on a busy machine, three runs each | Wiping | Not |
|---|---|---|
| One object of 300 MiB | 1.37, 0.81, 0.65 | 1.14, 0.62, 0.59 |
| 50,000 objects of 200 bytes | 0.96, 1.00, 0.98 | 1.13, 0.91, 0.94 |

A full roster took a gateway to 83 MiB. A record's weight now counts its decoded copy and its past, the bound is 8 MiB and not 12,
and files are written in parts. A test build takes 19 MiB at rest, and 8 to 12 more when full. Fewer retractions fit: about 110,000.

## The search

`blindmesh-sim --theft` plays histories of real rosters. A thief with a gateway, a laptop or an admin's key signs any deed, of
either version, on any past, and hostile archives hand any of it to anyone. The operator types names, and answers alerts, through
the planning code that the commands use. No generation that a publisher could use after the response may reach the thief, and in
the end the honest machines must agree, each under its own name. Keys are symbolic and there are no disks or frames, so a history
takes about 4 ms; full cards and memory are left to the tests on real processes.

It found two holes in the new rules, neither a leak. A removed key with two names kept a member's name contested for ever (5 of the
first 3,000 histories). And a stolen key could be renamed so that `remove` did not know it (2 of 40,000); commands now go by
every name that a key was ever admitted under.

| Put back | Histories of 10,000 that fail | Of those, leaks |
|---|---|---|
| Renaming | 308 | 13 |
| "Already removed" | 10 | 10 |
| Unseen removals undone | 110 | 110 |
| Heads cut short | 8 | 8 |

The last two were at first found in none of 6,000. The operator had been naming the other stolen laptop as well, which hid the
hole, and floods were too rare and went to nobody.

With both cured, **seeds 0 to 999,999 all passed**: 6.8 million valid records by thieves, and 4.7 million checks of what a
publisher would seal to. That took 22 minutes on six threads of a busy machine.
