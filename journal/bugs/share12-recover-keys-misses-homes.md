# share12: `recover keys` misses what only home servers hold

**How it showed.** A model that tested shares found it. A station's keepers were home servers that only dial, and the one holder with an address had been drained and removed. `recover keys` missed all four of the station's capsules, with every archive up.

**Cause.** It asks only the archives that the laptop can dial.

**Fix.** An archive with an address now takes [one more copy](../a-copy-within-reach.md) of such data, and `drain --wait` waits for that.

**Test.** The script in `testing/known/settled`, which failed before.
