# Administration: what `remove` signs, and how the phrase gets back in

Status: replaced in part by [what is trusted after a theft](trust.md), for pulling trust back, and by [ending a theft](thefts.md), for the seals that a gateway kept

## Sign on the roster that the operator saw

`remove` shows a plan and waits for an answer. Meanwhile a thief may admit another key, and the running
node may receive that. Signing on the *latest* roster would mark the admission as seen, and so make it
valid, though the operator was never shown it. So the removal is signed on the roster of the plan, which
makes any later admission void. Only the new generation is minted on the latest roster.

The target and the analysts that it admitted go in one record. One record each, as first designed, leaves
a moment in which only some have arrived, and cannot work when the remover was itself admitted by the target.

## The secret before the record

Once a generation's record is out, gateways seal to it. If the laptop crashed between storing the record
and committing the envelopes, only the recovery phrase could read what followed. So the admin's own
envelope and the recovery key's are written to `identity/` first, and handed to the store at every start.

## Pulling trust back

| Way | Good | Bad |
|---|---|---|
| By when the laptop received each batch | A thief cannot set that clock | A laptop that was shut for a week received everything "today" |
| By the time in each object's label (`--trust-before`) | It is what an operator knows: "stolen on Tuesday" | A thief can backdate what it adds straight after the last honest batch |
| By the last good object (`--trust-through`) | Rests on the hash chain alone | The operator must find that object |

The last two are offered. Either way the record names hashes and no time, so every node draws the same
line. Trust ends at a batch's edge: one with any late object is suspect as a whole.

## Whom a restatement lists

Nobody types 458 names, and after a thief's outage the current members are nobody. So the operator names
the stolen machines, and the proposal is the roster as it would be without their removals, less the
analysts that they admitted. The plan
lists who returns, apart from who stays.

## Every laptop lost

One command that made a new laptop and restated the roster would have signed on whatever old roster it was
handed, and so left out every machine admitted since. So there are two steps. `recover join` only admits the
new laptop, on the recovery key's authority, syncs, and opens the recovery key's envelopes. After that it is
an ordinary admin with the latest roster, and can `remove` or `recover restate`.

## What the tests on real processes found

The merge itself needed no change. All four faults were in what surrounds it.

- **Two machines that were out for each other never finished trading records.** Only the dialled end said
  which records it had. When it could not take the dialler's records, it could not place the dialler's heads
  either, and so sent nothing. Two sides that had removed each other's archives learned of the removals and
  not of the replacements. Now the dialler answers in kind.
- **What a gateway saved during a thief's outage was sealed to the thief, or to nobody.** With no usable
  generation, a capsule goes to the remaining analysts, and in that view there were no honest ones. The
  second seal does not help, since it needs the first opened too. A producer that is out now keeps to its
  last generation, which is safe because rule 4 is applied again as the batch leaves.
- **`sync` on a machine that was out failed before it dialled,** so a gateway that runs only from its modem's
  hook could never hear of a restatement.
- **After a restatement, archives sat out their 30 s pause** before dialling each other, and a backlog waited.

## A restatement does not guess whose removals were the thief's

`recover restate --without X` undid every removal by X that no honest admin had seen when it removed X. If nobody
had removed X, as when the only admin's laptop is stolen, that was all of them: a gateway stolen last year came
back. The plan showed only twelve gateways' names, and with `--yes --json` none.

Rule 3 is not at fault: a restatement undoes just the removals of machines that it lists. The fault was in the list
that we proposed, and no better guess exists, since records have no trusted time.

| Default | A machine that was rightly removed | A fleet that the thief removed |
|---|---|---|
| Undo them (before) | Comes back | Comes back |
| Let them stand | Stays out | Left out for good; a second restatement needs a `--keep` for each |
| **Name them all, and stop** | Stays out, with a `--without` | Comes back, with `--undo-removals` |

At first we still believed the removals that an honest admin had seen when it removed X. But removing X is the handbook's
first step, and it syncs first, so it sees the thief's removals too, and `--undo-removals` then did nothing. Now no removal by X
is believed, nor one by an analyst that was removed along with X. An analyst that X admitted, and that was removed on another
occasion, is believed as before, unless it is named too.

## A gateway keeps its old seals

The attacker of the revocation tests, given a removed laptop and a gateway's disk, opens that gateway's history
after the rewrap and the erasure. We looked for a simple cure, and found none that costs less than it buys.

- *Keep no seals on a gateway.* It could then not mend archives that have lost a batch with its capsule, which is
  the last defence when three copies go at once.
- *Erase stale seals after the grace period.* Every removal, of any role, makes a new generation, so each would end
  the mending of all earlier history. Nor would it help with a gateway that was stolen before it erased.
- *Send gateways their rewraps.* That keeps both, but is new protocol on the metered link, and a gateway cannot tell
  a good rewrap from garbage.

So the [threat model](../docs/THREAT_MODEL.md#a-stolen-gateway) says it plainly instead.
