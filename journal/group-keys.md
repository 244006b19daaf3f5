# Group keys: generations in a grow-only roster, and not MLS

Status: replaced in part by [retirements](stubs.md), by which a gateway or an archive that was not stolen brings no new generation

**The problem.** Eight laptops read, 420 gateways must write without being able to read, and admins remove
machines while offline, concurrently, with no one to put their changes in order. Nothing published after a
removal is seen may be readable by the removed machine.

**What exists,** from [the research](research.md):

| System | Why it does not fit |
|---|---|
| MLS | One commit an epoch needs an agreed order. Every member decrypts, and newcomers get no history. Its tree pays off with thousands of readers; sealing to our eight costs 9.3 kB. |
| Keyhive, BeeKEM | Free of order, but whoever can write can read. |
| p2panda-auth 0.7.1 | The same. And we reproduced a removed admin backdating the removal of its remover, which brought back a machine that the remover had removed. |
| Tailnet lock | One side of a fork wins, which would drop a concurrent admission. |
| localfirst/auth, Matrix, Jazz | Seniority or claimed time settles duels, so backdating works. |

**The choice.** A *generation* is a key pair. Gateways seal to its public half, and so hold nothing worth
stealing. Analysts get the secret in envelopes. Every removal brings a new one.

The hard part is which generation a publisher may use after concurrent changes.
`experiments/model/roster_model.py` played 100,000 random histories with thieves who backdate:

| Rule | Histories that leaked |
|---|---|
| The deepest generation | 26,672 |
| One with no known holder who is out | 506 |
| **One whose past has every standing removal and every restatement** | **0** |

The last can leave no generation usable. Then a capsule is sealed straight to the remaining analysts, so
that no write waits for a laptop.

**Wrong guesses, and what each left in the formats.**

| We thought | But | So |
|---|---|---|
| Old access records can go once two analysts have signed a rewrap. | A stolen admin admits a second analyst, both sign garbage, and every key is lost. | A batch and its recovery seal are never erased. |
| Access records can travel first. | A removal in mid-upload leaves the rest readable. | The batch follows its bodies, and is covered if its capsule has gone stale. |
| A capsule need not name the roster. | An archive hides a removal from an analyst, which rewraps new objects to the old generation. | A capsule names its heads, and its seals are bound to them. |
| A receipt need cover only the page. | A lying first hop forwards garbage seals. | A capsule's id covers the hashes of both seals. |
| The recovery key can void all that an admin signed after some point. | That undid the admin's honest removals. | It restates who stays. |
| A key can be admitted again once a restatement has voided its removal. | 5 leaks in 10,000 histories. | A key that was ever removed is barred. |
| Records need be taken only from members. | Two sides that had removed each other's archives never merged. | A member's record is taken from anyone. |
