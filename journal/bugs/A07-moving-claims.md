# A07: claims that kept changing kept every node behind

**How it showed.** A hostile archive claimed an object that does not exist, and moved the claim every three seconds. `sync` never ended,
restarted archives stayed behind, and no alert named it.

**Cause.** Audits followed one claim at a time, and forgot it when it was taken back. Catching up went on waiting for a claim that was no
longer made.

**Fix.** Catching up lets go of what an archive has taken back. Audits count, for each archive, the unserved claims that it takes back: ten,
each within 30 s of the last, discount it, and `audit_failed` names it. Those within 2 s count as one, so a bad sector is not held against
an honest archive.

**Test.** `an_archive_that_keeps_moving_a_made_up_claim_is_discounted_and_stays_so`. Without the fix it still counts after 45 s.

**Cost.** An honest archive that keeps finding rot for 20 s on end, in what it is being asked for, is discounted until it has passed its
audits again.

**Attacked.** A liar that moves its claim forwards, and takes nothing back, was never caught: see [A03](A03-padding-escapes-audits.md).
