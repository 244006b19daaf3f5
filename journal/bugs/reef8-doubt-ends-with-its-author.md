# reef8: the doubt of a forced removal ended with its author

**Who found it.** A model that tested the newest fixes, on real processes.

**How it showed.** An admin forced out the three holders of a write, and reads warned. A colleague who had not heard of that then removed her lost laptop. The archives stayed out, and `get` gave the older version in silence.

**Cause.** A note counted only if its author's removal had seen it, so that a thief could raise no doubts. The removal that was signed with it holds regardless (P76).

**Fix.** A note also counts while its author's later removal of one of its archives stands. Its claim that a read was certain is then not believed, so reads are refused and not only warned of.

**Cost.** A removed thief who backdates the removal of archives can now raise this doubt with it. `write-off` or a restatement ends that.

**Test.** `reef8` in `testing/known/settled`.
