# A14: a hostile archive pushes out the envelopes that a gateway relays

**How it showed.** Suspected on reading L08's fix, and then played on the gateway's and the archive's parts alone. An archive with a removed laptop's key sent a gateway 64 forged envelopes,
and the real one was gone. Had the minting laptop and its archive then been lost, the fleet would have sealed to a key that only the phrase opens. One forged envelope also made an honest archive stop
asking its gateways for the real ones. So did one real envelope that was for the recovery key alone, which takes no stolen key.

**Cause.** The gateway kept the latest 64, whoever sent them. An archive asked only while it had no envelope at all of the current generation.

**Fix.** The gateway keeps them by sender, across restarts, and makes room at the cost of whichever archive has sent the most. An archive asks until it has one from a member for each analyst that the generation was minted for.

**Test.** `an_archive_with_a_removed_laptops_key_cannot_push_out_the_envelopes_that_a_gateway_relays` and `nor_can_it_make_an_archive_stop_asking_for_them`. Both failed with the two old rules switched back in.

**Cost.** A gateway's small file of envelopes has a new layout. The old one is still read.

**Attacked.** An honest archive gave a gateway its first 64 envelopes of the generation, whoever had signed them. With the keys of 60 laptops that had been removed, such as a stolen admin
could admit, forgeries took the real ones' places. It now gives only members' (`nor_can_it_fill_what_an_honest_archive_gives_a_gateway_with_forgeries`, which failed without that).
