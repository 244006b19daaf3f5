# left16: a wiped gateway with `--keep all` stays in conflict

**Who found it.** A model that compared the known issues with what each fix had left. It is the rest of [dark9](bug-dark9-wiped-gateway-at-another-archive.md).

**How it showed.** `get` exited 3 after every further sync and write, for the 30 seconds that the script tries.

**Cause.** Such a gateway names no runs at a visit, so an archive that is no keeper does not know which batch to fetch for it.

**Not fixed.** It could name its own runs too.

**Test.** Its script in `testing/known/bugs`, which is expected to fail.
