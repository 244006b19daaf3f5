# keel6: a write that had moved to three dark archives was proved lost

**Who found it.** The model tester `keel`, on the unchanged programs of `2e17df333`.

**How it showed.** With shares, stand-ins signed for a write, the keepers fetched it, and the stand-ins then got new disks. With the keepers dark, `sync` said that every archive had lost data, and the archives raised `keys_lost`.

**Cause.** An announced write was protected only while one of its pledgers was unheard. But copies move, and pledges do not.

**Fix.** A write is lost only when every member has said that it lacks it. This one is now unfound: `sync` exits with 3, and names the dark archives. See [proving confirmed and lost](../proving-confirmed-and-lost.md).

**Cost.** A loss beside a dark archive is not called one until that is back or removed. It is still an alert, and is still sent again.

**Test.** Its settled script.
