# K67: two running copies raise no alert until they take turns

**Who found it.** It was a stated limit. A model reproduced it on real processes.

**How it showed.** Each copy saved one file, and synced eight times. No machine raised `cloned`.

**Cause.** Only batches are compared, and one fork looks like a card that was put back.

**Not fixed.** Archives could compare the starts that a gateway names at each visit. The lesser cases of this id, such as a message that is lost with `monitor/`, have no script.

**Test.** Its script in `testing/known/bugs`, which is expected to fail.
