# left15: a keeper that restarts has a gateway send its history again

**Who found it.** A model that compared the known issues with what each fix had left. It is the rest of [tide9](bug-tide9-history-sent-again.md).

**How it showed.** A sync with nothing to send took 4.5 MB of radio.

**Cause.** A dark archive's claims do not outlast a restart.

**Fix.** A keeper saves which archives hold the history that it has left to others, and goes by that until each has spoken since its start. The same sync now takes 1,483 bytes.
To leave all such history alone while any three archives are unheard would have needed no file. But a third are often dark, and a true loss would then wait for archives that never had the data.

**Cost.** One more small file, `files/old-holders`, on which no promise rests. As before a restart, if those holders are dead, the gateway's copy is fetched only once they are removed or have been dark for 14 days.

**Test.** `left15` in `testing/known/settled`.
