# sluice3: a cancellation for a removed gateway never leaves its laptop

**Who found it.** A model that attacked the newest fixes, on real processes.

**How it showed.** The laptop was put back from a backup, a restatement brought the gateway back, and it carried the order out.

**Cause.** `PostOffice::post` keeps such a cancellation only among the laptop's lapsed mail, and archives call it unfit.

**Not fixed.** It was found too late to try. Archives would have to take it into their own lapsed mail.

**Test.** `sluice3` in `testing/known/bugs`.
