# left16: a wiped gateway with `--keep all` stays in conflict

**Who found it.** A model that compared the known issues with what each fix had left. It is the rest of [dark9](dark9-wiped-gateway-at-another-archive.md).

**How it showed.** `get` exited 3 after every further sync and write, for the 30 seconds that the script tries.

**Cause.** Such a gateway names no runs at a visit, so an archive that is no keeper does not know which batch to fetch for it.

**Fix.** Every visit already says how far the visitor has signed in each log. Where it names no runs, the archive goes by that. A laptop's visits are treated alike.

**Options.** It could name its runs too. But that is an offer to send them again, and it would be asked for all that only dark archives hold.

**Cost.** One more copy of one batch for each earlier disk, as in dark9.

**Test.** Its script in `testing/known/settled`, which failed before. It has a gateway, and no test has a laptop.
