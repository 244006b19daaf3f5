# hub5: a follower missed a log that was compressed while its gateway was off

**Who found it.** A model that tested the core.

**How it showed.** One day's rows were only ever saved as a `.gz` file, which the follower called not text.

**Cause.** It unpacked nothing.

**What was tried.** The follower unpacked each compressed file that the gateway had found after a stop. The script passed. A model that attacked the fix
then showed that it printed every row again, in silence, for each `gzip -c log > backup.gz`, `gzip -k` or `tar czf` of such a time (mill1).
The old fault at least warns that the file was left out. So the fix was taken out, and **the bug is open**. Its code is `tail/packed.rs`, in the history.

**What is left.** The unpacked bytes must be compared with the logs that have been given, as [merged rows](carried-rows.md) are, and no tar file may be unpacked.
