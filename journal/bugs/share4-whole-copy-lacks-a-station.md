# share4: a laptop with `--keep all` is `ready` without a station's data

**How it showed.** A model that tested shares found it. A station's keepers were home servers that only dial, and the one holder with an address had been drained and removed. A laptop with `--keep all` held 0 of 3 objects, and its `sync` exited 0.

**Cause.** A laptop copies only from archives that it can dial, and `sync` waited only for those.

**Fix.** An archive with an address now takes [one more copy](../a-copy-within-reach.md) of such data, and `drain --wait` waits for that.

**Test.** The script in `testing/known/settled`, which failed before.
