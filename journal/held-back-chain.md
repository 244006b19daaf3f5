# The held-back log has a chain of its own

Status: current

**The problem.** One chain of keys served all four logs, and each log keeps a capsule's seal until it has sent that capsule's objects. So a video that waited for a courier
kept open every reading of its day. A stolen laptop and the gateway's card opened all eighteen replicated readings of six days (keys2).

| Option | Why not |
|---|---|
| A new capsule at each change between held-back and other saves | A camera that saves each minute would cost 2.4 kB a minute by radio. |
| Erasing the seal from the held-back log once its capsule is replicated | Under shares, the archive that takes the courier's file may never have had that capsule. |
| Two chains, which both begin again when the patterns change | A name also changes its log with no new pattern: a file is renamed, or a delta follows its base. And a save that was under way at the change would slip through. |
| **Two chains, each of which begins again before it saves a name or a file that the other has saved since** | Chosen. |

Two lives that run side by side prove no order between them, and order matters only within a name or a file. So each chain remembers the hashes of those that the other has saved, up to 4,096.

The trail assumed that a replicated life speaks for all before it. A held-back life may go on after it was named, and knows nothing of later readings. So its landing drops nothing
from the trail, and each new life names the held-back log's last object.

**The cost.** The second capsule goes by courier. A capsule that goes by radio has one more dot, of about ten bytes, on a card that has ever held a file back.

**What is left.** A bulky file that waits for the radio still shares its capsule with that day's readings, and so does what was held back before this change. The threat model says so.
