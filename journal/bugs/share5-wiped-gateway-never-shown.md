# share5: a wiped gateway's next version is a conflict for ever

**How it showed.** A model that tested shares found it. A station's keepers were home servers that only dial, and the one holder with an address had been drained and removed. The gateway's card was wiped, and a name that it saved again was refused after every sync.

**Cause.** An archive shows a gateway only the batches that it has itself, and no archive that the gateway could dial had the old card's last one.

**Fix.** An archive with an address now takes [one more copy](../a-copy-within-reach.md) of such data, and `drain --wait` waits for that.

**Test.** The script in `testing/known/settled`, which failed before.
