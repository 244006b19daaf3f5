# Only a reader's removal starts a rewrap

Status: current

**The problem.** Every removal made every older capsule stale. Retiring one gateway that had never saved anything rewrapped 200,000 capsules in
607 s, over 920 MB of a laptop's link. At 551 removals a year, of which 15 are laptops, a national fleet's rewraps would overlap from its fifth year.
Nothing was gained, since a gateway never had a generation.

**The rule.** A generation is *closed* if its past has every restatement, and every standing removal of a machine that was ever admitted as an analyst.
What is sealed or rewrapped to a closed generation is left alone. Publishers still go by the stricter *usable*, so every removal still makes a generation.

| Who is out | Rewrap? | Why |
|---|---|---|
| A gateway or an archive | No | It has only public keys. |
| A guest | No | It was handed seeds, which a rewrap does not change. Its handouts are erased, as before. |
| A key that any record admits as an analyst, even in vain or later | Yes | Whoever took it for one may have granted it every generation. |
| A thief's laptop, which is void and never removed | Yes | Only an admin's removal or a restatement voids it, and every admin is an analyst. A second removal of the thief counts too, since it can void more. |
| Whoever a restatement leaves out | Yes | It leaves out laptops that it has not heard of. |

After two concurrent removals of gateways no generation is usable, but all stay closed. What is sealed straight to the analysts meanwhile is rewrapped, as before,
since no later analyst could open it. Covers follow *usable*, and are capsules like any other.

**It was not the few lines that we expected.** Four things had relied on history moving to the current generation.

- A rewrap was live only under a usable generation, so a gateway's removal would have begun a laptop's rewrap again.
- The proof that a leaving laptop is not the last to hold a key read the archives' lists of what is due. Those now leave out closed generations.
- When envelopes ran out of room, those of old generations could go. Those of closed ones now rank above the stale.
- An archive took no rewrap beside a capsule that was not stale. But earlier releases erased seals after any removal, so a refill would have lost the only key.

| Option | |
|---|---|
| Make no generation for a machine that could not read | It would also save each radio a capsule and a cover. But a generation is what dates a stolen gateway's batches, and a theft must advance it. |
| **Keep the generation, and skip the rewrap** | |

**What it costs.** No radio bytes: gateways are sent the same records and seal as before. A laptop needs the envelope of every generation since the last
laptop's removal. The room for those lasts 400 removals among 60 laptops, and beyond that a newly admitted laptop would lack the latest but one.
