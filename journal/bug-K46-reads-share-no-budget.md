# K46: a laptop's memory has no bound

**Who found it.** It was a stated limit. A model reproduced it on real processes.

**How it showed.** With 150 `get` commands writing into slow pipes, the node passed 512 MiB. A hundred S3 clients took it to 323.

**Cause.** Each read has its own window, and any number may run.

**Not fixed.** Reads need one budget, for which they wait.

**Test.** Its script in `testing/known/bugs`. It is heavy, so CI does not play it.
