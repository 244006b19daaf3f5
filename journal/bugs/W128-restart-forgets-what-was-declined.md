# W128: after a restart, an archive no longer said what its allowance had kept out

**How it showed.** A tester who attacked [W105](W105-whole-without-what-was-declined.md)'s fix found it, on six real archives. Two of a write's three signers came back empty after its gateway's allowance was lowered, and declined it.
With the third dark, a read warned. Then the five were restarted cleanly, one by one. A read now gave the older version, and said that nothing replicated was missing.

**Cause.** An archive worked out what it had declined from the others' lists, which it keeps only in memory. The note of its clean stop kept it whole.

**Fix.** It keeps those claims in `data/files/kept-out`, until it has what they name, their archive no longer claims it, or that archive is removed (`Allowances::kept_out`). So they also outlast a raise of the allowance.

**Test.** `and_still_does_after_a_restart_while_its_holder_is_dark_until_that_no_longer_claims_it` was told of no lack without the fix.

**Cost.** One small file. If the only archive that took a batch beyond an allowance goes dark, reads of that station warn until it is back or removed, and no restart ends that.

**Attacked.** The first case warns after two rounds of clean restarts, of kills, and of restarts after the allowance was raised. Once the holder was back and the allowance raised, the read was right and that warning had gone.
