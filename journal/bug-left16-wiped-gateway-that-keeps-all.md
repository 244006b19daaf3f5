# left16: a wiped gateway with `--keep all` stays in conflict

**Who found it.** A model that compared the known issues with what each fix had left. It is the rest of [dark9](bug-dark9-wiped-gateway-at-another-archive.md).

**How it showed.** `get` exited 3 after every further sync and write, for the 30 seconds that the script tries.

**Cause.** Such a gateway names no runs at a visit, so an archive that is no keeper does not know which batch to fetch for it.

**Fix.** A visit that names no runs still says how far the disk has signed in each log. The archive now goes by those ends to tell which logs are another disk's.

**Cost.** One more copy of one batch for each earlier disk of such a machine.

**Test.** `left16` in `testing/known/settled`.
