# share7: a home server that slept through a rewrap keeps its old seals

**How it showed.** A model that tested shares found it. A station's keepers were home servers that only dial, and the one holder with an address had been drained and removed. One of the keepers was off during a rewrap, and never got it afterwards.

**Cause.** It asks only the fellow holders that it is connected to, and it could connect to none.

**Fix.** An archive with an address now takes [one more copy](../a-copy-within-reach.md) of such data, and `drain --wait` waits for that.

**Test.** The script in `testing/known/settled`, which failed before.
