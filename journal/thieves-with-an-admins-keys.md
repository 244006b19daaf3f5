# Limits that had no test

Status: a record of runs. [The known issues](../README.md#known-issues) say which are still open.

**Who found them.** A model that listed the recorded limits of `3246982c`, by reading. Another then played them on real processes. Each showed at once, and has a script in `testing/known/bugs`. None is fixed.
Each one's page says what a fix would take, so that nobody need work that out again. Those fixes were argued, and not built.

| Id | What the script shows |
|---|---|
| [K90](bugs/K90-swapped-ticket.md) | A swapped ticket gives a gateway's data to the liar's mesh, and a swapped request admits the liar. |
| [K33](bugs/K33-backdated-removal.md) | A removed admin removes a gateway, through an archive that was off. |
| [K34](bugs/K34-thiefs-archives-sign.md) | A thief's three archives sign for a write, and the gateway drops its key. |
| [K35](bugs/K35-thiefs-gateway-is-a-station.md) | A thief's gateway is read as an honest station. |
| [K47](bugs/K47-junk-records-stay.md) | 2 MB of junk outlive the restatement on every gateway. |
| [K30](bugs/K30-one-archive-hides-a-removal.md) | One archive that cuts a running gateway off has it publish to a removed laptop. |
| [K39](bugs/K39-guest-beside-slow-clocks.md) | A guest reads past its expiry while the laptop's and the archives' clocks are slow. |
| [K61](bugs/K61-honest-file-in-a-thiefs-batch.md) | An honest file in the thief's batch cannot be trusted alone. |
| [K65](bugs/K65-trust-before-and-late-data.md) | `--trust-before` refuses honest data that came late. |
| [K66](bugs/K66-thief-ends-an-admins-decisions.md) | A retraction ends when a thief removes its honest author. |
| [K57](bugs/K57-lost-restatement.md) | A gateway that saw a lost restatement sends nothing after a second. |
| [K60](bugs/K60-conflict-outlasts-a-write.md) | After forty boots from one image, a conflict outlasts later writes. |
| [K27](bugs/K27-order-under-the-floor.md) | A restored laptop's order, given before it syncs, is never carried out. |

[K70](bugs/K70-envelopes-beyond-their-room.md) has a unit test instead of a script.
