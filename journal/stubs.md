# Stubs: ten years of churn, with gateways that skip what cannot concern them

Status: current

**Only retirements are in the product.** Stubs were built, and met most figures for bytes, but [an attack](#what-the-attack-found) showed that they are not safe yet.
They are kept as `experiments/stubs.patch`. [Whole records](turnover.md) were made to last ten years instead, so a sleeping gateway still fetches every record.

## The problem

We aged the roster of a national fleet: 10,000 gateways, 120 archives and 60 laptops. We assumed 551 removals a year, of
500 gateways that were not stolen, 12 that were, 24 archives and 15 laptops. At `412e7ab7` it refused an admission after
818 replacements, on day 544. One replacement cost every other gateway about 10 kB of radio, for the records, a cover and
a new capsule. A gateway that had slept through 374 replacements needed 1.3 MB for its first row.

The aims are that ten years need no recovery phrase, that a replacement costs another radio under 500 bytes, that a
year's sleep costs under 100 kB, and that a gateway stays within 32 MiB.

## The sums

These are by arithmetic. A record has 140 bytes besides its deed, and a removal names about twelve batches of each log, at 53 bytes each.
What every gateway must hear in a year comes to about 55 kB: 15 laptops' keys, 27 removals, 24 archives and one generation.
That leaves 45 kB for 500 replacements, or 90 bytes each.

| Design | One replacement | A year | A gateway's roster in year ten |
|---|--:|--:|--:|
| As it was | 10 kB | 1.4 MB | full in year two |
| A. No generation unless the machine could read or was stolen | 1.2 kB | 700 kB | 25 MB |
| B. That, with the trusted runs and the keys sent only on request | 440 B | 280 kB | 16 MB |
| **C. Stubs: a hash in place of each routine record** | **270 B** | **90 kB** | **10 MB** |
| D. A second graph, which gateways never fetch | 0 | 55 kB | 6 MB |
| E. A checkpoint, signed by an admin | as A | 1 MB, to list the members | 8 MB |

A signature and a new key are 96 bytes already, so no design in which gateways hold each record can meet the year's figure.

E gives a stolen admin the power that the recovery key has now, to say what the past was. D is the cheapest, but rule 2
asks whether an admin's removal had seen each gateway's admission. That is an edge from the first graph into the second.
If the edge is hard, gateways hold removals that archives cannot take. If it is soft, a record's past changes as others
arrive. A gateway could not judge its own admission either, and there would be two digests. We did not model D or E.

With C there is still one graph, with the same ids, heads, ranks and digest on every machine.

## The rules

1. **A retirement** is a removal whose operator says that the machine was not stolen. It ends a generation only if the machine could read. A theft always does.
2. **A routine record** is the retirement of one gateway, the admission of one in another's place, a notice, or a generation after the first.
   Its id is the hash of its *outline*: its author, its one parent, its size class, whether it is a generation, and the hash of its body. Bytes that claim to be routine and say anything else are no record.
3. **A stub** is the outline alone. It has a past and an author, who must have been an admin there, and it does nothing. Its author must have signed it, or a later record that has seen it.
4. **No routine record bears on who reads, who is an admin, or which archives there are.** An admin can admit any key as a gateway, and retire it. So a retirement does nothing to a key that has a valid admission as anything else.
5. **Whether a record is taken never depends on a routine record's body.** Where a check would, the record is taken, and the faulty part does nothing.
6. **A record is disowned** if a restatement has left its author out, and neither had seen the other. A disowned retirement only raises an alert.
7. **A gateway takes any stub,** but that of a generation only with a removal that has seen it, or if it is disowned. **Other machines take only disowned stubs.**
8. **A record weighs the same as its stub,** so a gateway is flooded whenever its archives are.

## What we got wrong on the way

- **A stub with no author** would be a byte shorter, and a year would need one signature. But a thief with a hostile archive
  can give a gateway a stub whose body it never shows. No archive could take that, nor any capsule that names it, so the
  gateway's backlog would be stuck for good. We first planned for gateways to forget such stubs at a restatement, and then for
  archives to take every stub and fetch its body. The first breaks "a roster only grows". The second lets one liar hide an
  honest replacement from a laptop. With the author in the id, a restatement makes the thief's stubs meaningless, so that everybody can take them.
- **A retirement that ends any key** leaks. The thief enlists its own laptop's key as a gateway, and retires it. Admins then take that laptop to be out, while gateways seal to it.
- **Checking whole records against the whole past** lets a thief sign one that gateways take and archives refuse, even after a restatement. The thief gains nothing from the weaker check, since it could always admit a key as a gateway first.
- **The model found** that an archive can hold the stub of a disowned generation with no removal after it, which gateways then refused. Rule 7 had not allowed for that.

## The model

`experiments/model/stubs_model.py` adds these rules to `roster_model.py`. Thieves sign on any past, enlist any key, withhold bodies and forge authors.
A hostile archive turns what it can into stubs. After every meeting, a gateway must agree with the whole records on who reads and on which generations are usable.
After a restatement all honest machines must have one digest, and all but gateways must agree on the gateways. It catches each of ten planted mistakes. It leaves out weights, names and the encoding.

## Retirements, which are in the product

Rule 1 is design A, and needs only a flag in the removal. Removals without the flag mean what they did.

Ageing the admins too showed a second cost, which the sums above had left out. When an admin's laptop wears out, its successor had to admit all its gateways again, to end an alert.
It also denied each old theft again, in a record of its own. By arithmetic that comes to 500 kB a year for every radio. So the gateways, archives and answers of a retired admin now stand, on the word of whoever retired it.
That word ends with its author's theft, with any other removal of the retired admin, and with a restatement. Laptops must still be kept by name.

We first let a retirement count as "already removed". A theft that came to light later then brought no generation and no alert. `remove` without `--not-stolen` now reopens the question, and trusts nothing more.

## What was measured

One run each, on a busy machine, with a test build. The radio is 32 kbit/s up, with 1.5 s for a round trip. Its figures are the bytes on the link beyond those of a usual visit, where the replaced gateway had saved nothing.

| | `412e7ab7` | Retirements | Stubs |
|---|--:|--:|--:|
| A replacement, on a new connection | about 10 kB | 750 B | 290 B |
| The same, on a connection that stays open | about 10 kB | 1.3 kB | 850 to 1,000 B |
| A year's records for a gateway that slept | | | 85.5 kB |
| Years before the roster is full | 1.5 | | over 10 |
| An archive's file, and a gateway's, in year ten | | | 7.9 and 1.5 MB |
| A gateway's peak in year ten, if it slept, and if it was awake | | | 31.4 and 35.0 MiB |

With retirements alone, a gateway that had saved for years adds about 600 bytes for each of its logs, by arithmetic. An open connection hears the retirement and the admission apart, and each costs three packets. Holding them back until the gateway next speaks would leave an idle one with an old digest.

## What the attack found

The model passed 5,000 histories, and a random test of the code passed too. A review by attack then broke the code in twelve ways. The model had left out names, weights and signatures, and most finds were in one of those.
`experiments/stubs-attacks.patch` has the tests. The mends below are not built.

| Find | The mend that we would try |
|---|---|
| **Three records hide a removal from every gateway for good.** An ordinary admission of a gateway grants or not by routine bodies, and a later archive's name or key is judged against that grant. | Once a past has routine records, judge a record with no gateway's grant that has seen one. |
| Such admissions weigh more on archives, which fill while gateways do not. | Weigh each mention of a key, whether or not it grants. |
| An unsigned stub counts as its claimed author's, to sponsor a removed thief's records, or to pass a full roster as the recovery key's. | Drop unsigned stubs first, and refuse any by the recovery key. |
| A disowned body still decides whether later records are in vain, so equal digests have different members. | Leave disowned records out of those checks, and index again at a restatement. |
| A stub is never replaced by its body. So a laptop can lack a generation's key for good, and a gateway its own retirement. | Fetch bodies. Or send generations whole, which makes a year 120 kB. |
| A padded generation weighs less than a gateway keeps. | Weigh it by its size class. |
| A retired gateway's key comes back as a thief's archive. | Have the thief's removal take that key with it. |
| A laptop that lacks one skipped record calls a gateway's export damaged. | Sync, and take the letter again. |
| A gateway cannot carry a laptop's removal to three archives that were dark, and its write is stuck there. | Send whole what lies under an ordinary record, until every archive has it. That costs bytes whenever one is dark. |

The last is the design's and not the code's, and it slows a revocation. It is the reason to model design D before mending the rest. There a gateway's records are whole and closed, so it can always pass them on.

## What stubs give up

A gateway cannot pass on a stub that is not disowned, nor what rests on one. So it no longer carries every change between two sides of a split.
An archive that reaches no majority of the others therefore sends whole records, and a gateway's capsules name no stub that they can do without.
