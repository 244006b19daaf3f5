# A08: an invented report stops reads, even after the liar's removal

**How it showed.** One hostile archive said that every gateway had lost objects. Every read by name exited 3, and removing the archive did not end that. A report that it invented for a laptop stood for good.

**Cause.** A report had no signature, and nothing said who had first told of it.

**Fix.** A producer signs the report of a loss, and only that stops a read. One with no signature warns. The machine that hears of any trouble signs for it as well, and the trouble is dropped
when that machine is removed, unless its gateway has signed. Trouble that nobody has signed for counts as its sender's word, and is not passed on. A laptop's visit ends what was said of it (H28).

**Test.** `a_loss_that_an_archive_made_up_stops_no_read_and_ends_with_its_removal`, whose read exited 3 without the fix, and
`trouble_that_an_archive_made_up_ends_with_its_removal_whether_or_not_it_signed_for_it`, whose alert stayed.

**Cost.** 66 bytes for each visit of a gateway that has ever lost anything, and 100 for each report of trouble between archives. A true loss at the end of the log of a gateway that runs an earlier build
now warns, where it stopped the read. An alert that only a retired archive had heard is gone until the gateway's next visit.

A liar can still say that all is well, or repeat a loss that the gateway once signed, until the gateway's next report. Both are what an honest archive says that has missed a visit.

**Attacked.** The simulator's liar (`--tricks`) sent invented losses of gateways and laptops, with random stamps, until it was removed. Every alert ended. But the opposite lie worked: a made-up
report that all is well took back a signed loss, and reads gave an old version in silence, even after the liar's removal. That is [A15](A15-loss-taken-back.md).
