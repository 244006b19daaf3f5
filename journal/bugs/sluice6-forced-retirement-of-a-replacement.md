# sluice6: `--not-stolen --force` trusts nothing of an honest replacement

**Who found it.** A model that attacked the newest fixes, on real processes. It is the rest of [reef11](reef11-retired-replacement-turns-suspect.md).

**How it showed.** The removal exited with 0, and all that gateway's files became suspect. The plan showed that, and `vouch` cures it.

**Cause.** `plan_removal` raises `MayBePlanted` only without `--force`.

**Fix.** It is raised whenever `--not-stolen` is given. The cure that it names, `keep`, needs no link.

**Test.** `sluice6` in `testing/known/settled`, which failed before the fix.
