# share6: a new home server never catches up

**How it showed.** A model that tested shares found it. A station's keepers were home servers that only dial, and the one holder with an address had been drained and removed. A further home server that declared no room stayed `catching_up` and empty, with no alert.

**Cause.** Two archives that only dial cannot connect, and no other archive had a reason to fetch the data.

**Fix.** An archive with an address now takes [one more copy](../a-copy-within-reach.md) of such data, and `drain --wait` waits for that.

**Test.** The script in `testing/known/settled`, which failed before.
