Status: current

# A bound on commands, and one way to wait

## Waiting commands

A job ran `put --wait` for each reading while the link was down. Each cost the node 85 kB and two descriptors, so 190 broke the gateway's 32 MiB, and 500 left it unable to save or to dial.

| Option | Why not, or why |
|---|---|
| Fail waits beyond a cap | The data is saved by then, and a script that sees a failure would save it again. |
| One cap on all calls | The waits would fill it, and keep out `put` and `status`. |
| **One cap, of which each endless kind of call has a share** | A wait beyond its share is told `Busy`, and tries again from its own process, within four seconds. Any other call beyond the cap waits in the kernel's queue. |

A gateway serves 256 calls, of which 64 may be waits. With 550 commands it peaked at 25 MiB, in a debug build, and every wait ended well. No radio byte changes.
A command also holds a stand-in by a call. So those have a share too, and a wait lets go of its stand-in between tries. Otherwise the holders would leave no place for their own work.

A `put` whose input never ends has no share, since refusing it would lose that input. So 256 of those still keep other commands out of a gateway.

## Backoffs and waits

Some twenty places doubled a pause by hand, and dozens slept and looked again. `Backoff` has no clock, so the engine uses it too. `Driver::wait_until` looks at each of the node's changes, and after 2 to 20 ms besides, since much that is awaited makes no change.
We left the loops whose look is itself a wait for the network, and the pauses whose limit moves, as in `publisher/route.rs` and `quorum/sweep.rs`.
