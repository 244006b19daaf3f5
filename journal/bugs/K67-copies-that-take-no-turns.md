# K67: two running copies raise no alert until they take turns

**Who found it.** It was a stated limit. A model reproduced it on real processes.

**How it showed.** Each copy saved one file, and synced eight times. No machine raised `cloned`.

**Cause.** Only batches are compared, and one fork looks like a card that was put back.

**Not fixed.** Archives could compare the starts that a gateway names at each visit. The lesser cases of this id, such as a message that is lost with `monitor/`, have no script.

**Why the batches cannot tell.** A card that is put back and saves once leaves the same two branches, and a dark archive or a courier can deliver the older one at any later time. Only the order of visits differs: one start, another, and the first again. A visit would have to name its start, and archives remember the last few. That was not tried.

**Test.** Its script in `testing/known/bugs`, which is expected to fail.
