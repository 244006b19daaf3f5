# An attack on retirements and stubs

Status: current

[Retirements and stubs](stubs.md) were read and tested by somebody who had written neither. The tests are ours, and no outside audit.
That page lists the twelve finds that kept stubs out of the product. This one says how they were found, and what held.

## Stubs

We tried them at `6bcbd1c72`. The way in was to ask, of each check on an *ordinary* record, whether a routine body could reach it through a third record.

- The model passed 1,500 more histories, since it has no names, weights or signatures. A random test of the code with five keys and three names, in which any key may ask for any name, found records that only one side takes in 172 cases.
- Leaving routine records out of a past is not enough, if what an ordinary record *grants* was decided with them in it.
- A claim must be checked before anything is chosen by it. Dropping a forged stub afterwards does not undo what it has let in.

These were played on real processes. A dash means that we did not play it.

| History | `412e7ab7` | With stubs |
|---|---|---|
| A laptop that is one retirement behind imports a gateway's file. | – | The data arrives, but `import` calls the roster damaged. |
| The same, after a later admission. | The data arrives. | The data is refused. |
| A gateway hears of a retirement from four archives, and then reaches only the other three. | – | They take its write. |
| The same, with a laptop's removal after the retirement. | They take its write, and learn of the removal. | After 90 s they had neither. |
| `recover join` starts from a gateway's folder, while the archives are up. | – | It learns of both removals, and reads. |

We did not run the simulator, the Python reader or earlier releases' folders against stubs, and measured no process's memory.

## Retirements

Two things broke, and both are mended.

- **A theft could not be declared after a retirement.** A plain `remove` said that the machine was out already, and a restatement without it left it retired. So a thief's gateways raised no alert.
- **A declared theft did not reach the thief's second admin,** which had been retired along with the laptop. The gateways that this one had admitted still raised none.

These held. The first two are in `crates/roster/tests/roster/retirement_attacks.rs`.

- A thief retires the stolen laptop, its second key or an honest admin, in seven combinations. Its gateways are in doubt after a removal, after a restatement, and if those retirements come to light only later.
- What is signed on a laptop that is stolen after its retirement is void.
- On real processes, a backlog arrived under its old generation after a gateway and an archive had been retired. Removing that gateway again brought a new generation and `theft_unanswered`.
