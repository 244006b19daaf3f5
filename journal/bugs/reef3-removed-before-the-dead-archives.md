# reef3: a gateway that was removed before its dead archives read old in silence

**Who found it.** A model that tested the newest fixes, on real processes.

**How it showed.** A flood took a gateway and the three holders of its last write. The gateway was removed, and the archives were then left out. `get` gave the version before, with no warning.

**Cause.** A machine that had left before the archives was spared the doubt, since its removal names all that is trusted. But that removal was signed while the same archives were dark.

**Fix.** The exception is deleted. No record says whether a removal had a certain read, so nothing proves that it named every write.

**Cost.** After three archives are forced out, long retired stations are in doubt too. The same `write-off --yes` ends that.

**Test.** `reef3` in `testing/known/settled`.
