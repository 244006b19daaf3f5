# T30: a stolen admin can make the phrase necessary, and more than once (open)

**How it showed.** A tester who attacked [L23](L23-generation-after-a-full-disk.md) found that a backlog which came after `recover keys` took a second one. The pages of T21 and T22 tell of two more ways to the same end.

**Cause.** A gateway seals to the generation that its roster calls current, and keeps no key to what it has saved. A thief who is still an admin can mint one and grant it to nobody. It can also flood out the envelopes of a later,
honest one, which matters once every laptop that has that key is lost. Nothing is lost in any of these: each capsule has a recovery seal, which is never erased, and reads exit 3 until `recover keys`. The script checks that too.

**No fix is possible.** A gateway cannot tell an envelope from garbage, nor a thief who removes every other analyst from an admin who does so honestly. So a thief who is an admin can always have it seal to keys that no honest laptop has.
From then on only the recovery seal opens that backlog. It is on the gateway alone while `recover keys` runs, and the phrase is never stored (P72), so the phrase is needed again when it comes.
Archives that refused to sign for it would leave it just as closed, with one copy.

**Test.** `T30` in `testing/known/bugs`, which is expected to fail.

**A second reader** tried to break this proof, and could not. An honest laptop's signed word that it holds the generation would do, but the thief can remove every honest laptop first, and no write may wait for one. It is now a stated limit, and its script in `testing/known/bugs` has gone.
