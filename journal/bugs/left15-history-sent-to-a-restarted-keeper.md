# left15: a keeper that restarts has a gateway send its history again

**Who found it.** A model that compared the known issues with what each fix had left. It is the rest of [tide9](tide9-history-sent-again.md).

**How it showed.** A sync with nothing to send took 4.5 MB of radio.

**Cause.** A dark archive's claims do not outlast a restart.

**Fix.** A keeper saves what each archive last claimed of the positions that are older than its share. After a start, that stands in for the claims of an archive that has not been heard yet, and only in the choice of what to ask of the radio.

**Options.** It could leave old positions alone while any archive is unheard, and save nothing. But one unrelated dark archive would then hold up the mending of a true loss for 14 days.

**Cost.** An archive has one more small state file, `old-holders`. If those holders are all dead, a restart no longer cuts short the wait that tide9's fix brought.

**Test.** Its script in `testing/known/settled`, which failed before.

**Since then.** [The one question](../asking-what-is-lost.md) has replaced this fix. The script stays.
