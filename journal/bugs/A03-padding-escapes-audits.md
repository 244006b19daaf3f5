# A03: a padded have-list escaped every audit

**How it showed.** An archive that held nothing went on claiming everything, and added one huge run of a producer that does not exist. It
counted as a copy for good, and hid that there were only two.

**Cause.** Audits drew evenly from all that it claimed, landed in the padding, and were skipped.

**Fix.** `draw_object` draws from the objects of our own runs on which its claims lie, each once. A claim whose tip we lack cannot be
sampled, but is asked for, and fails if it is not served.

**Test.** `padding_in_a_have_list_does_not_keep_audits_from_what_is_counted`. Without the fix the archive is not asked once in ten minutes.

**Cost.** An audit looks up each of the archive's runs, as a census does.

**Attacked.** A liar that held nothing claimed the gateway's whole history and two objects more, under a made-up tip, and left requests
unanswered. While the gateway wrote every ten seconds, no one position stayed unserved for long, and no sample could be drawn. On real
processes it counted as a copy through 81 audits. Now such a run takes part in the draw, and the archive is asked to show its tip. Test:
`a_claim_that_stays_ahead_of_what_we_have_is_audited_by_its_tip`, which fails without that. The same liar is now discounted within ten seconds.

**Attacked again.** A liar that claimed the true positions, under a new made-up tip at each ping, failed its audits on both honest archives.
