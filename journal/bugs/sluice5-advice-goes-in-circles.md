# sluice5: the advice for a removal in doubt went in circles

**Who found it.** A model that attacked the newest fixes, on real processes.

**How it showed.** After `remove a0 a1 a2` was killed, another admin's removal was refused with the advice to remove one of those first. That was refused in the same words. It came with [reef1](reef1-called-off-removal-lands.md)'s fix.

**Cause.** Three archives never go at once, counting those in doubt, since an upload could land on just those. The error named only the first.

**Fix.** It names them all, and one command removes them in pairs.

**Cost.** The refusal stays. To keep those archives takes the first laptop, or `--force` for the other removal.

**Test.** `sluice5` in `testing/known/settled`.
