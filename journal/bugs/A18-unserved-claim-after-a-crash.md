# A18: a hostile archive can keep the others catching up, if all of them crash

**How it showed.** A tester who attacked [W100](W100-archive-that-cannot-serve.md)'s fix found it. A seized archive invented a claim, and answered each question about it with "not just now", while the three others were killed and started.
They stayed `catching_up`, and the `sync` of a gateway that keeps all timed out. Writes were replicated meanwhile. `cannot_vouch` and `audit_failed` stood, and `remove --force` ended it at once.

**Cause.** With no whole archive to go by, an archive has to fetch the lists of all the others.

**No fix is possible.** In one history the claim is invented. In another it is true: its holder has spent its budget, or its bucket is down, and the two other signers have come back with old disks. The honest archives have the same disks
and get the same messages in both. In the second, to become whole is W100's wrong answer. To ask for the producer's signature does not help, since a holder whose bucket is down cannot show it.
To become whole and tell readers of a lack instead would make this [A17](A17-invented-lack-names-nobody.md).

**Ended** by [announcements](../announcements.md). An archive that is sure no longer waits for a claim that has gone unserved. If the data is real it is announced, and is waited for as such, which tells the honest holder whose bucket is down from the liar. In a list of five or fewer, a hostile archive that answers no roll call still keeps the others unsure if they all restart, as a dead one does.
