# board5: the radio figure lags

**Who found it.** The model tester `board`, on the unchanged programs of `2e17df333`.

**How it showed.** "Radio this month" shows 3 kB for a gateway that has spent 5 MB, beside "Last data just now". `members` does too.

**What it takes.** `put --wait` a tiny file, and 5 MB half a minute later. It was still so after 52 s.

**What it breaks.** P138.

**Cause, from reading that commit.** The gateway's report lags, and only the station's own page gives its age.

**What was tried.** A running gateway sent a tiny file, and 5 MB after 0, 25 or 30 s. In all four plays `members` had about 5 MB at once, so it has no script. Those were of a later build than `2e17df333`, and the page itself was not looked at.
