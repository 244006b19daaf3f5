# hub5: a follower missed a log that was compressed while its gateway was off

**Who found it.** A model that tested the core.

**How it showed.** One day's rows were only ever saved as a `.gz` file, which the follower called not text.

**Cause.** It unpacked nothing.

**Fix.** It unpacks a compressed file that the gateway found after a stop. To unpack every one would print each nightly backup again, and after a wipe every old rotation. So those are still left out, with the warning.

**Test.** The script.

**Cost.** If the gateway cannot match a compressed file with its log, as when that has one row, the rows come twice.
