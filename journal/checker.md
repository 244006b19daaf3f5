# How the lab knows that a promise held

Status: current

**The problem.** A mesh that repairs itself hides its own bugs: by the end of a run every archive has
everything, whether or not its receipts were true when it signed them. And two promises, blind and
revoked, are about what is *absent* from tens of gigabytes.

## Replicated

| Option | |
|---|---|
| Check the disks at the end | Passes a receipt that was signed before its fsync, since sync mends the hole within seconds. |
| Read three disks at each event | Thousands of events a second, in the very run that is being timed. |
| **Read a disk whenever the lab has stopped its node**, and at the end | Chosen. It costs nothing in a run without faults, and a fault is when a false receipt matters. |

Each receipt is held against every look at that disk from then on, up to the first one after which the
lab itself did harm. The limit: a receipt that is early by less than one fsync is caught only if a power
cut falls into that gap. So the test here plants the blunter `skip-fsync`, and the narrow window is left
to the simulator, which can stop time inside it.

## Blind

Trying every 32 bytes of every disk as a key costs at least a BLAKE3 call for each offset and each object.
The checker turns the search round. With the recovery phrase it derives every object key, link, seed and
generation key, and looks for *those*, behind a Bloom filter: one memory access for each offset.

Plaintext has no such list, unless a table of two million prefixes is kept, and that would miss a piece
from the middle. A fixed marker would make the bytes compressible. So each 8-byte word of an object is a
keyed bijection of the one before it, and any 23 bytes give themselves away with one multiplication.

The limit: a secret that is stored encoded (as hex, say) or under another key is not found.

## Wrong guesses

- *A planted bug that lets a duplicate receipt count would be caught.* It never fired, because honest
  archives send none. A planted bug must make the harm, not merely allow it.
- *Five examples for each promise are enough.* One check's violations crowded out all the others'. Each
  check now keeps its own.
- *Once the last event is done, the lab can connect the remaining gateways.* They raced the removal to
  the archives, so no object was certain to be published after it, and `revoked` came out untested. The
  lab now lets the roster spread first.
- *An analyst lists what its `status` counts.* The catalog of names lags behind the store, so `catalog_s`
  also waits for an `ls`.
- *Starting `sync` on every gateway is too cheap to matter.* One costs 2.4 ms of CPU, and on a busy machine
  the lab took 0.53 to 0.99 s to start 962, all of it counted against the mesh. They are now forked before
  the clock and released together, in 0.14 to 0.18 s on the same machine. The p99 wait did not move (0.66
  and 0.86 s before, 0.69 and 0.80 s after), since the CPU is still spent; the storm is merely a truer one.
