# sluice6: `--not-stolen --force` trusts nothing of an honest replacement

**Who found it.** A model that attacked the newest fixes, on real processes. It is the rest of [reef11](bug-reef11-retired-replacement-turns-suspect.md).

**How it showed.** The removal exited with 0, and all that gateway's files became suspect. The plan showed that, and `vouch` cures it.

**Cause.** `plan_removal` raises `MayBePlanted` only without `--force`.

**Not fixed.** It was found too late to try. Raise it whenever `not_stolen` is given.

**Test.** `sluice6` in `testing/known/bugs`.
