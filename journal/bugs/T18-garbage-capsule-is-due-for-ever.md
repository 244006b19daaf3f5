# T18: a thief's garbage capsule kept the rewrap from ending

**How it showed.** A stolen gateway published under a capsule whose seals were random. After its removal, every archive listed it as due for
good.

**Cause.** Only a rewrap takes a capsule off the list, and nobody could make one. Leaving out what only suspect batches use would not do: an
honest late batch is suspect too, and its seal must go.

**Fix.** If a capsule's producer is out, and its own reader seal holds no seed under the right key or is for nobody, an analyst signs a
blank rewrap. Archives then erase the seal as usual. A blank exposes nothing, so later removals do not make the capsule due again.

**Test.** `a_removed_gateways_garbage_capsule_does_not_keep_the_rewrap_from_ending`, over two removals. Without the fix it timed out.

**Cost.** One more query for capsules that do not open. A rewrap whose payload is all 0xFF now means a blank.

**Attacked.** A capsule that a thief sealed straight to a laptop which was then removed stayed due. It now gets a blank too
(`nor_does_one_that_is_sealed_only_to_a_removed_laptop`, which timed out without that). By reading: a hostile archive cannot pass an honest
capsule off as garbage, since its id commits to its seals, and an analyst that is not among its readers finds no seal, and not a bad one.

**The rest.** A capsule for a generation that a stolen admin minted and granted to nobody cannot be shown to be garbage, and stayed due. Since T22's fix a blank
destroys nothing, for the seal is resealed. So an analyst now signs one whenever the generation's minter is out and no member is known to have it, whoever
the producer is. An honest gateway's data is thereby closed to the thief too, and `recover keys` still opens it: a blank no longer takes the place of its
author's real rewrap. The test is `nor_does_one_for_a_generation_that_a_thief_granted_to_nobody`, which timed out on the program without the fix.

**Attacked again,** by reading only. A capsule that names records which nobody has would get no blank, but archives and couriers refuse it. A generation that only removed laptops granted counts as lost, and one
that this analyst holds does not. Nothing broke.
