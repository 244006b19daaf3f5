# W94: a signer that is wiped and whole again within 2 s still counts

**How it showed.** The fix of [W83](W83-stale-receipt-in-one-session.md) left this window, and a tester who attacked it showed it on four real archives. A signer was killed and wiped, and was whole again 1.7 s after the write began.
Its old connection was stalled, as by a host that resets. A third archive then signed, and `put --wait` succeeded. With two dark, a read gave the older version, and said that nothing replicated was missing.
With the third signer 1.3 s later, the write was rightly not called replicated.

**Cause.** Receipts that all come within 2 s, on connections that seem open, are not asked for again (`holder/relay.rs`).

**Fix.** To be whole again, the signer needs the list of at least one of the batch's other two signers, and does harm only if it gets that before they have the batch. So an archive that may be asked for such a list tells all the others, ahead of its
next receipt (`Consulted`). It does so when an archive greets it, says that it has found rot, or probes it while refilling. Whoever is gathering receipts then asks again, until the same partners have signed twice. That rests on the order of
messages on one connection, and on no clock.

**Other ways.** A second round for every write is as sound, but costs each a round trip, behind whatever fills the line. A wait of 2 s at each start fails if the clock of the archive that gathers stands still, as in a suspended machine.

**Test.** The simulator's `a_receipt_does_not_count_once_its_signer_has_refilled_however_soon` saw the write replicated with two copies without the fix, both if the signer dials the third archive and if it probes it. No test plays the rot.

**Cost.** Nothing while the archives stay connected. A batch that is on its way when one connects takes a second round. The protocol's revision is 3. An archive of an earlier build says nothing, so the window stays open until all are upgraded.

**Attacked.** A tester read the change and reran the first script once, which did not show the bug. Writes went on through rolling upgrades from two earlier builds, with an archive killed or wiped at each step.
