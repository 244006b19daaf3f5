# L23: a removal just after a full disk spread a generation with no envelopes

**How it showed.** A tester who checked a record of clients' requests found it. An admin made room on her running laptop's disk, and at once ran `remove`. It said that the disk was full, yet the removal
and its generation spread. What gateways then saved was called replicated, and opened to no laptop, with no alert, until her node restarted. With her laptop gone, `recover keys` did not help.

**Cause.** The roster is written into room that was set aside, and envelopes into the store. When the store refused them they were dropped, and the record left alone, against the rule of [L08](L08-generation-without-envelopes.md).
Only a start posted them again. An archive with a full disk dropped them in the same way. `recover keys` took every capsule under a usable generation to be open, though nobody held that one. It did mint
another, but the lowest id is current, so half of the time gateways went on with the old one.

**Fix.** Envelopes that the store refuses now wait in memory (`sync/keys/refused.rs`), on a laptop and on an archive. They leave with their record all the same, and are stored once there is room. A laptop
has the alert `keys_stuck` until then, and does not take its generation to have spread. `identity/envelopes` keeps every envelope of a generation that was minted there, so that holds after a restart too.
Holding the generation back was the other choice, but a restart on a full disk would have needed a second rule.

`recover keys` rewraps whatever is under a generation that the laptop does not hold. If that is the current one, it draws new ones until one has a lower id, and enacts only that.

**Test.** The three tests of `revocation/envelopes.rs`: without the fix the other laptop never read the object. `an_archive_with_no_room_for_envelopes_passes_them_on_and_stores_them_later` covers the archives, and was not
run without the fix. The tester's script failed five times in six, and now passed four times in four.

**Cost.** 1.3 kB in `identity/envelopes` for each analyst and generation, on the laptop that minted it. Up to 1 MiB of memory on an archive whose disk is full. Once in about 4,000 times `recover keys` finds no lower id. It then
recovers what there is, fails, and says to remove the laptop that minted the generation.

**Attacked.** A tester removed a laptop on a full disk, just after one, and out of reach with a kill and a restart on a full disk. Each time the admin's laptop was then killed for good, and the other read what was saved next.
With a generation that an earlier build had left with no envelopes, `recover keys` opened what was saved, and a running gateway's next save opened too. A backlog that came later under that generation took a second `recover keys`. Reads exited 3 until then, and no alert said so. That is [T30](T30-generation-for-nobody.md).

**A test that failed now and then.** A tester saw `a_generation_that_the_store_had_no_room_for_opens_to_every_laptop` wait in vain for `keys_stuck`, on a busy machine. The test was wrong to take its disk to stay full.
A save of the roster cuts its reserve to length, and only then sets room aside again. If the store tried again in between, it took the envelopes, and the alert rightly ended. With `fallocate` delayed by 1.5 s, the test failed in that way.
It now keeps `data/files` on another disk, so that only the store is full, and passes with that delay. Its checks and limits are the same.

It still failed about once in thirty runs, and that was the program's fault. A store that had last measured its room while the disk was filling queued the envelopes, and they waited there with no `keys_stuck`. They spread all the same.
The alert now also stands while envelopes are not durable and the disk takes no write.
