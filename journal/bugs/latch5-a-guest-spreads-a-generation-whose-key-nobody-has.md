# latch5: a guest spreads a generation whose key nobody has

**Who found it.** The model tester `latch`, on the unchanged programs of `2e17df333`.

**How it showed.** The whole fleet seals to a generation whose secret no laptop has. Every later `put --wait` succeeds, and no laptop opens the data, though a second admin is running. No alert is about keys.

**What it takes.** An admin removes a machine with one archive in reach. A guest syncs there, and then elsewhere. That archive and the admin's laptop are lost.

**What it breaks.** B3, P94.

**Cause.** A generation's record spreads as any record does, and only some carriers took its envelopes along: laptops to archives, and archives to gateways over a connection. Guests, the files of archives and gateways, and an archive's spare roster did not.
While mending those we found another. An archive passed a record on before it had stored the envelopes that had come ahead of it, so the peers that were connected at that moment got the record alone.

**Fix.** An archive sends the envelopes ahead to guests and laptops as it does to gateways, and a guest may push them on. Every courier's file encloses those of its usable generations, and a gateway keeps and carries them. An archive stores early envelopes before it shares a record.
One that starts without its store forgets the latest generations that only its spare roster has. If a generation still reaches no laptop, archives and laptops raise `no_key`, and an admin's laptop supersedes it unasked. See [the design page](../every-write-opens.md).

**Cost.** A courier's file, and a gateway that is connected at the moment of a removal, get one envelope for each analyst and one for the recovery key. An archive of `2e17df333` hangs up on a guest that brings it a generation with envelopes, until it has that record from another machine.

**What is left.** Carriers that run an earlier release still take the record alone. So does a gateway whose own `data/` is wiped, which is a third failure. What is sealed before an admin's laptop next syncs then takes the phrase.

**Tests.** `latch5` in `testing/known/settled`, which now writes before the second admin starts. `envelopes_that_came_ahead_of_their_generation_go_on_with_it_to_every_kind_of_peer` in `crates/sync`. Four tests of couriers, a wipe and the mending in `crates/cli/tests/revocation/envelopes.rs`.

**Expected to fail.** [A script](../../testing/known/bugs/latch5_wiped_gateway_spreads_a_generation_whose_key_nobody_has.py) shows what is left, with a gateway whose `data/` is wiped. A carrier of an earlier release was not played.
