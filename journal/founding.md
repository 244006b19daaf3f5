# A mesh is founded with its archives

Status: current

**The problem.** The founder's laptop signed the first list of archives, whenever it had seen three. So a laptop that was put back from before
then could sign another, among archives that had had just the messages of a new mesh ([left25](bugs/left25-restored-founder-makes-a-second-mesh.md)).
And nothing was announced until that one laptop had heard of the archives ([K71](bugs/K71-second-admins-first-archives.md)). We had called the first
unfixable. That proof took the order of enrolment for granted.

| Option | |
|---|---|
| Hash the archives into the mesh's id | The id follows from the recovery phrase alone, and a rescue relies on that. It would also be a new format. |
| Name them in the founding record | That is a new field, and a second way to become a member, for every reader of the roster. |
| The recovery key admits them after the founder | No new format. But the founder has a past without them, on which a thief can begin a rival list. |
| **The recovery key admits them before the founder** | No new format, and every record of every admin has the first list in its past. |

The recovery key could already stand in for the founder, so the rule for the first list is unchanged. The id fixes the list because only that key
could sign another, and `init` forgets it. The founder is now the first *admin*, and no longer the first machine.

**What it costs.** Nothing on the radio: the roster has the same records, in another order. The archives must be chosen first. The old order still works, so its
code stays, and so do [its two limits](../docs/KNOWN-LIMITS.md#a-mesh-that-is-founded-with-no-archives). For left25 the old proof holds there. For K71, `admit`
could refuse, but those archives do replicate while the founder is away, and a refusal would leave the data on the gateways' cards alone.

## A newcomer is ready once it is on the list

A list of three cannot be handed over without all three. So there is always a window in which a death stops confirmations although newcomers run, and
each tuning of `propose` only moved it ([mead1](bugs/mead1-death-just-after-newcomers-are-ready.md)). What was wrong is that the newcomers said `ready`
inside that window. They now say `catching_up` until a completed list has them. That is only what `status` shows: they store and serve as before.
It follows from the list that they know, so it needs no state. The handbook recommends founding with seven.
