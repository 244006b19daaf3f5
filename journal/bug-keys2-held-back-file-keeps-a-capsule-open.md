# keys2: a held-back file keeps open all that was replicated under its capsule

**How it showed.** A model that tested membership, keys and orders found it. A stolen laptop and a gateway's card opened all eighteen replicated readings of six capsules, each of which also had one held-back video.

**Cause.** One chain serves all four logs, and each log keeps the capsule's seal until it is sent. The seed gives every link.

**Not fixed.** These were weighed, and neither was built.

| Option | Why not |
|---|---|
| A new capsule at each change between held-back and other saves. | A camera that saves each minute would cost a capsule of about 2.4 kB a minute by radio, and a guest would wait for a handout of each. |
| Erasing the seal from the held-back log once any batch under it is replicated. | Under shares, the archive that takes the courier's file may never have had that capsule, and could then sign no receipt. |
| A second chain for the held-back log. | This is the cure. But the order of versions, and the accounts of losses, rest on one disk having one chain at a time. |

**Test.** Its script is in `testing/known/bugs`.
