# left15: a keeper that restarts has a gateway send its history again

**Who found it.** A model that compared the known issues with what each fix had left. It is the rest of [tide9](bug-tide9-history-sent-again.md).

**How it showed.** A sync with nothing to send took 4.5 MB of radio.

**Cause.** A dark archive's claims do not outlast a restart.

**Not fixed.** A keeper could leave old positions alone while an archive that it has not heard since its start may have them.

**Test.** Its script in `testing/known/bugs`, which is expected to fail.
