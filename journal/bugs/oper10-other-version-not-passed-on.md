# oper10: a laptop never heard of `other_version`

**Found by** a model that tested the operator's tools.

**How it showed.** Every archive turned an old gateway away, and a laptop's `status --check` exited 0.

**Cause.** Only the machine that was dialled raised the alert.

**Fix.** Archives pass it on. A machine that lacks the alert itself shows `archive_other_version`.

**Cost.** None.

**Test.** The script `oper10_laptop_never_hears_of_other_version.py`, which runs an earlier release.
