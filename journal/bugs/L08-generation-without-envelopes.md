# L08: a generation that was minted offline spread without its envelopes

**How it showed.** An admin removed a gateway with no network, and admitted its replacement. That took the generation's record to the
archives, and the whole fleet sealed to a key that only one laptop had.

**Cause.** Tickets and couriers' files carried every record, and no envelope. Archives passed a generation to each other ahead of its
envelopes too.

**Fix.** Until three archives report the same envelopes as it has, a laptop leaves its latest generations out of what it hands out, and
signs its records beside them and not on top (`Engine::roster_to_hand_out`). A gateway that has the removal and no generation seals to each
analyst, as it does after concurrent removals, and any admin that is online mints another. An analyst's ticket has the generation with its
secret. A letter encloses the generation with all its envelopes, for analysts and archives only. Archives now send envelopes ahead of the
record, as laptops did. Having gateways carry envelopes was the other choice: it needs a message that a stranger may send, and does nothing
for gateways of the first release.

**Test.** `a_ticket_spreads_no_generation_that_only_one_laptop_has`, `nor_does_a_couriers_file` and
`what_a_laptop_saved_under_such_a_generation_travels_with_its_envelopes`: without the fix the other admin never read the objects.
`an_archive_gets_a_generations_envelopes_from_another_ahead_of_its_record` covers the archives, and was not run without the fix.

**Cost.** A gateway that is admitted or visited from an offline laptop, when the last record is a generation, seals to each analyst until it
hears from an archive: 1.2 kB more a capsule for each, and a rewrap later. A letter has one more trailing field.

**Attacked.** The removal reached one archive while three others were off, a gateway learned the generation there, and that archive and the
laptop were lost. What the gateway then saved was called replicated, and opened to nobody. Minting anew would not have saved it, and nor would
refusing receipts: a gateway cannot seal again what it has saved. So the envelopes now go where the record goes (`sync/keys/relay.rs`). An
archive that does not know two others to have them sends them to the gateway behind the record, and one that lacks them asks its gateways.
The test is `a_gateway_brings_the_envelopes_from_the_only_archive_that_heard_of_a_generation`; the same steps as a script failed without it.
It costs two messages, and 1.3 kB for each analyst to any gateway that hears of a generation that early.

## How envelopes travel now

A generation's envelopes travel ahead of its record, from a laptop and between archives. A ticket for a gateway has no envelopes, so a laptop leaves a
generation out of its tickets and files until three archives have them. A gateway can still take the record from the first archive to another, so an
archive that does not know two others to have the envelopes gives them to the gateway first. A node whose disk has no room for them sends them from memory.

## Gateways that cannot relay, and the moment between

**How it showed.** A gateway of an earlier version relays nothing, and a script showed the same loss with the first release. And the one archive could be lost between sending the record and the envelopes.

**Fix.** A usable generation has seen every removal, so the records can be cut just before it. A gateway that cannot relay gets only the first part, until two other archives report the same envelopes (`withhold_generation`).
Any other gateway gets the envelopes at the cut, so they are ahead of the generation and still behind the removal.

**Test.** `it_gets_a_removal_from_the_only_archive_that_has_it_but_not_the_generation`, with the first release, and `a_gateway_gets_a_lone_archives_envelopes_after_the_removal_and_before_the_generation`. Both failed without the fix.
The script now reads the object, with a gateway of the first release or of `313f794`.

**Cost.** An earlier gateway that has yet to hear of the current generation sends nothing while fewer than three archives are up and agree on their envelopes. Nothing could be replicated by fewer, but two of three would have taken copies.
Any gateway may seal to each analyst in the moment between the two parts, at 1.2 kB a capsule for each.

**Attacked again.** A tester removed gateways and restated the roster beside real gateways of the first release, of `313f794` and of this build, both running and run for each sync. With three archives up, all published at once.
With one of the three down, the earlier ones could stand still after a removal, as the cost says. They went on within seconds of its return, or of a replacement's start.
