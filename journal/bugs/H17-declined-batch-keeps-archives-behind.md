# H17: one declined batch kept restarted archives catching up

**How it showed.** One archive held a batch that the others declined for its gateway's allowance. Each of those that restarted stayed
`catching_up`, and after three S3 gave 503 for every station.

**Cause.** Catching up waited for a batch that the archive itself refused.

**Fix.** `has_all_we_would_take` excuses what is declined, unless it was replicated, which no allowance holds back.

**Test.** `a_batch_that_is_declined_for_its_allowance_keeps_no_archive_catching_up`. Without the fix the restarted archive is still
`catching_up` after 30 s.

**Cost.** None.

**Attacked.** Seed 501121 of `testing/together` still failed, further on: see [H41](H41-declined-for-good.md).
