# coot3: A gateway lets go of a last copy after a second restore

**Who found it.** A model tester found it, on the unchanged programs.

**How it showed.** The class is LOSS, and it takes three faults. Every archive is put back from a backup that lacks the gateway's key, and three store its copies sealed. They are then put back from a newer backup, which has the key but not those files. The gateway has no link, and its card fills. It drops four `put` files that would have read again, and later tells of the loss. That breaks the rule that a last copy never goes, though it is arguably outside the promises, since every archive lost its data twice. It showed in three plays of three, and the control passed. 2e17df333 loses the files too. A build from before 328c182d9 kept them in its one play.

**Cause.** `Owed::last_copies` goes by `findings.sealed`, which has no age and is renewed only by a new answer. The gateway cannot know of the second restore.

**A fix to try.** It may be best to name this as a cost of osier1's fix in the known limits, and to have the handbook say that gateways should sync soon after any restore.
