# A20: one hostile archive stopped every read of a station

**How it showed.** A tester of the core found it, on real processes. An archive named a run that did not exist, and handed over a batch that it had signed itself. Every `get` exited with 3, and blamed the gateway.
If that gateway had been removed, the read gave the older version, and left out its warning of a later one that was suspect.

**Cause.** A read checked each batch's signature, but not whose it was. The store declined the batch, and that was taken for the station's fault.

**Fix.** A batch of any other producer counts as a bad answer, and the read goes on without that archive.

**Test.** `a_batch_of_its_own_that_an_archive_hands_over_for_a_gateways_stops_no_read` failed without the fix.

**Cost.** None.

**Attacked.** A tester reran the first script, which did not show the bug. With the gateway removed, eight reads of a laptop, stopped and then running, all warned of the suspect version. The same function had [A21](A21-mute-claimer.md).
