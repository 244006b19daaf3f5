# K56: repair waited for the allowance

**Who found it.** It was a stated limit. A model reproduced it on real processes.

**How it showed.** Two of a file's three holders were wiped after its gateway's allowance was lowered. The file stayed at one copy on five live archives.

**Cause.** Only what was once replicated is exempt, and archives judged that by the claims that were left.

**Fix.** An announcement counts as proof too. Three archives signed it, and it outlasts their disks.

**What is left.** A batch that lost two holders before it was announced can still wait. The second side of a fork was [left8](left8-fork-waits-for-the-allowance.md).

**Cost.** None.

**Test.** Its script in `testing/known/settled`.
