# dark10: a drain let the last copy that can be dialled go

**Who found it.** A model that attacked the first fixes, on real processes.

**How it showed.** A station's keepers only dial, and all but one of the archives with addresses were full. `drain --wait` of that one succeeded. Once it was removed, a laptop with `--keep all` could not get the station's data.

**Cause.** The drain waited for [a copy within reach](../a-copy-within-reach.md) only if some archive had room to make one.

**Fix.** What only a draining archive has within reach counts as left to copy, whether or not there is room for it.

**Cost.** Such a drain waits until an archive with an address has room.

**Test.** The script, which failed before.
