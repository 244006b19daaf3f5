# W50: `verify` passed a rotten envelope

**How it showed.** In the recorded check. One bit flipped in an envelope, in a stopped archive's key log, and `verify` said "Intact". That breaks P23.

**Cause.** Envelopes are the only records that a start reads. It forgot the rotten one, so the scrub that followed never came to it.

**Fix.** The start counts them, and the next step of a scrub reports that count as damage.

**Test.** `an_envelope_that_a_start_finds_rotten_counts_in_the_next_scrub` counted none without the fix.

**Cost.** None.

**Attacked.** A tester ran `status` before `verify`, which then said "Intact" again: the count had ended with the process that found the rot. It is now a row of the index until a scrub has told of it.
`a_rotten_envelope_counts_once_however_many_starts_come_before_the_scrub` counted none without that.
