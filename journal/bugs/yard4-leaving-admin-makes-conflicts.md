# yard4: an admin who left put a replaced station in conflict

**Who found it.** A model that tested the operator's tools, on real processes.

**How it showed.** After `remove ADMIN --not-stolen --keep-deeds`, the files of a replacement that she had admitted and retired were refused.

**Cause.** Its trusted runs were the same without her, so nothing was signed again, and it rested on former admins alone.

**Fix.** Her answer that it was not stolen [is now given again](yard1-thief-removes-its-own-gateway.md). That vouches for a run that is trusted already, so it trusts nothing new. If she had left the question open, the alert stands, and its answer ends the conflict.

**Cost.** One record for each machine that she had retired.

**Test.** `yard4` in `testing/known/settled`.
