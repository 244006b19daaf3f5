# tide9: an outage had a gateway send its history again

**Who found it.** A model that tested removals and shares, on real processes.

**How it showed.** The three holders of a gateway's history were off for a minute. A newer keeper fetched all 4.5 MB of it by radio, without keys.

**Cause.** A keeper took from a gateway whatever no live archive claimed, even outside its share.

**Fix.** It leaves what is outside its share to the dark archives that claim it, for as long as their copies count. The same sync now takes 1,550 bytes.

**What is left.** Claims do not outlast a restart, so a keeper that restarts during the outage still asked for the history, until [left15](left15-history-sent-to-a-restarted-keeper.md) was fixed.

**Cost.** If all those holders are dead, the gateway's copy is fetched only once they are removed, or have been dark for 14 days.

**Test.** Its script in `testing/known/settled`.
