# note5: half a row is saved as whole

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** A log that is found in mid-row before and after it is begun again has half a row saved as whole. It takes plain use.

**What it breaks.** P59 P170.

**A fix to try.** Flag every unended line. Parse quotes.

**What was tried.** No fix yet. [A script](../../testing/known/bugs/note5_log_that_is_begun_again_in_mid_row_gives_half_a_row.py) shows it on real processes.
