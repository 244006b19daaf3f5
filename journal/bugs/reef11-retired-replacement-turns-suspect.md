# reef11: `--not-stolen` trusted nothing of an honest replacement

**Who found it.** A model that tested the newest fixes, on real processes.

**How it showed.** After the founder had left, a third admin retired a replacement that a colleague had admitted. The command exited with 0, and all that gateway's files became suspect.

**Cause.** Nothing is trusted by default of a replacement that the laptop cannot account for, since a thief may have planted it. That default overrode the flag, which says that all is true.

**Fix.** The command refuses, and says to `keep` the gateway first or to give `--trust-nothing`. To believe the flag would trust a thief's own gateway, which was indeed never stolen.

**Cost.** One more command in that case.

**Test.** `reef11` in `testing/known/settled`.
