# A15: one archive's word took back a loss that a gateway had signed

**How it showed.** A gateway lost the newest version of a file, said so, and went offline. A hostile archive made up a later report with no loss in it.
`get` then gave the older version with exit 0 and no warning, even after that archive's removal.

**Cause.** Only the report with the greatest stamp was kept, and a report that all is well needs no signature.

**Fix.** The furthest loss that a gateway has signed for is kept beside its latest report, saved and passed on with it, and reads go by it. Where the gateway had only
been unable to read its objects, and a later report says nothing of them, a read warns if they are still missing.

**Test.** `no_word_of_an_archive_takes_back_a_loss_that_its_gateway_has_signed` found no loss on record after the lie.

**Cost.** One more report between archives, for a gateway that has had a loss and then a new disk. A liar can still end the *alert* until the gateway's next visit,
as a new disk would. It can also put a loss that an earlier disk of that gateway signed in the place of this disk's, until then.
