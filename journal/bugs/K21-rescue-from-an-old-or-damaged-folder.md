# K21: `recover read` was silent about an old or damaged folder

**Found by** the recorded check, and a model that reproduced the stated limits.

**How it showed.** With `--json`, a rescue from an archive that was behind said nothing. One from a folder with a flipped bit in `keys` exited 0.

**Cause.** Only the output for people said that an archive may be behind. Gaps in `keys` were not counted, since erasures leave such gaps too.

**Fix.** Each key that the archive's index names is read back, as `verify` does. The remark goes to standard error with `--json`. **A folder that is behind still gives exit 0.** It is byte for byte that of an archive in a mesh to which nothing more was written, so no reader can tell the two apart.

**Test.** Its script in `testing/known/settled`.

**Cost.** Rot in `keys` goes untold if the index is lost too, unless a file needs that key.
