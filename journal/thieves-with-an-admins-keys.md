# Limits that had no test

**Who found them.** A model that listed the recorded limits of `3246982c`, by reading. Another then played them on real processes. Each showed at once, and has a script in `testing/known/bugs`. None is fixed.
The table says what a fix would take, so that nobody need work that out again. Those fixes were argued, and not built.

| Id | What the script shows | Why it is open |
|---|---|---|
| K90 | A swapped ticket gives a gateway's data to the liar's mesh, and a swapped request admits the liar. | Neither side knows anything of the other but the file, so the swapped history is the true one with other keys. Only an id that a person carries can tell them apart. `join` and `admit` would have to require one, which breaks every script that enrols. The README no longer says to copy them however one likes. |
| K33 | A removed admin removes a gateway, through an archive that was off. | The same records come from an honest admin who acted offline before its removal, and P76 says that those hold. The cure changes who is in, on which every release must agree. |
| K34 | A thief's three archives sign for a write, and the gateway drops its key. | Until the theft is known they are members like any other. It needs a second admin's word, or a seasoned signer among the three, which would stop a gateway whose old archives are dark. |
| K35 | A thief's gateway is read as an honest station. | It is the handbook's replacement, step for step. It needs a second admin's word. |
| K47 | 2 MB of junk outlive the restatement on every gateway. | A restatement names its past by hashes, so nothing in that can be dropped. It needs a compacted roster, which is a new format. One flood is bounded by the roster's room. |
| K30 | One archive that cuts a running gateway off has it publish to a removed laptop. | It is [the last resort](last-resort.md). To send bodies and hold back keys needs a receipt that does not cover the seal, which is a new protocol. Sending nothing would end the copy that a gateway with one archive in reach can make. |
| K39 | A guest reads past its expiry while the laptop's and the archives' clocks are slow. | An expiry is a time, and those machines have no other. A member with a right clock would have to sign the expiry as a removal, and gateways cannot sign records. |
| K61 | An honest file in the thief's batch cannot be trusted alone. | A removal names batches. Trust that ends within one is a new format. The command refuses, and trusts nothing wrongly. |
| K65 | `--trust-before` refuses honest data that came late. | Only the gateway's clock dates that data, and the thief sets that clock. The refusal lists the batches to choose from. |
| K66 | A retraction ends when a thief removes its honest author. | If the remover was honest and its target the thief, the same records must not bring that retraction back. The read is refused until an admin decides, so nothing wrong is given. It needs a way to keep deeds one by one. |
| K57 | A gateway that saw a lost restatement sends nothing after a second. | See [T19](bug-T19-exceptions-to-the-25-syncs.md): a restatement would have to name the one that it replaces. |
| K60 | After forty boots from one image, a conflict outlasts later writes. | A write names only so many earlier histories. Two cards that added different rows to one watched file were tried first, and the next row did end that conflict. |
| K27 | A restored laptop's order, given before it syncs, is never carried out. | [To give it again could be a replay](orders-and-old-disks.md#an-order-under-the-floor). After a sync the order is applied, and `set` syncs first if it can. |

K70 has no script. It takes about 200 removals among 128 laptops, with no rewrap and one laptop off throughout.
