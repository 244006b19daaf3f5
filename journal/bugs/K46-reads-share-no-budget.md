# K46: a laptop's memory has no bound

**Who found it.** It was a stated limit. A model reproduced it on real processes.

**How it showed.** With 150 `get` commands writing into slow pipes, the node passed 512 MiB. A hundred S3 clients took it to 323.

**Cause.** Each read has its own window, and any number may run.

**A first fix.** Only 48 reads worked well ahead, and any more fetched one slice at a time. With 800 clients it still peaked at 732 MiB.

**Why reads do not wait.** To wait for a place would hang a program that reads many pipes in step, as `sort -m` does. To refuse would break scripts that work today.

**Fix.** 32 reads work well ahead, and up to 128 go a slice at a time. Any further read of a file takes turns. It hands over pieces of 16 KiB, and drops all else once its caller has stalled for 50 ms. Each turn fetches twice what the caller took in the last, up to 1 MiB. The local socket no longer copies what it sends.
So a stalled read holds two pieces, and a node serves at most 4,096 commands. With 800 clients the peak was 299 MiB. We did not measure 4,096.

**Cost.** A read beyond the 128th fetches again what it has dropped. Turns of a fixed 32 KiB were simpler and peaked at 250 MiB, but had not read the script's 13 GB after five minutes. `get -r` and `rows` read many files in one pipeline, and still hold a slice each.

**Test.** Its script in `testing/known/settled`, with `--crowd`. It is heavy, so CI does not play it.
