# W100: an archive that could not serve just then passed for one that had lost its disk

**How it showed.** A tester of the core found it, on real processes. The holders had spent their monthly budgets, or could not open a file. An emptied archive became whole with nothing, and with two dark a read said "not found".

**Cause.** Such a holder answers a request with nothing, and keeps its claim. Ten such answers *disproved* it, and no list is needed from an archive that is disproved.

**Fix.** Empty answers, and claims that are taken back, still stop its copies from counting. But only a query can disprove it, since the reply to that tells "not just now" from "missing" (`follower/audit.rs`).

**Test.** `an_archive_that_answers_requests_with_nothing_is_not_taken_for_one_that_has_lost_its_disk` saw an emptied archive whole after 16 s without the fix.

**Cost.** A hostile archive that shows a batch and withholds its bodies now counts, for those that refill, as one that is dark. It could always have been dark.

**Attacked.** A tester reran both scripts, which passed. A seized archive then invented a claim, and answered each query about it with "not just now", while the three others were killed and started. They stayed `catching_up`, with `cannot_vouch`, and
the `sync` of a gateway that keeps all timed out, which a dark archive does not cause. Writes were replicated meanwhile, and `remove --force` ended it at once. An honest last holder with its budget spent looks just the same, so that stays open, as [A18](A18-unserved-claim-after-a-crash.md).
