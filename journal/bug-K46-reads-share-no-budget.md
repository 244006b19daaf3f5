# K46: a laptop's memory has no bound

**Who found it.** It was a stated limit. A model reproduced it on real processes.

**How it showed.** With 150 `get` commands writing into slow pipes, the node passed 512 MiB. A hundred S3 clients took it to 323.

**Cause.** Each read has its own window, and any number may run.

**Partly fixed.** Only 48 reads work well ahead. Any more fetch and unpack one slice at a time, until a place comes free. In a debug build, 150 clients used to pass 512 MiB, and now take 376. With 800 it peaked at 732.

**Why reads do not wait.** A stalled read holds at least one slice, so a bound needs a limit on their number. To wait for a place would hang a program that reads many pipes in step, as `sort -m` does. To refuse would break scripts that work today. A whole fix has a stalled read give its bytes back, and fetch them again.

**Cost.** A read beyond the 48th gets about 192 KiB in each round trip, even if the others are only stalled.

**Test.** Its script in `testing/known/bugs` is expected to fail with `--crowd`. It is heavy, so CI does not play it.
