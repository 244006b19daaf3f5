# lim8: a courier's old receipts had a gateway drop its last copies

**Who found it.** A model that read the recorded limits.

**How it showed.** Receipts left the office, the archives were put back from backups, and the gateway then let its copies go.

**Cause.** A courier's word is as old as the trip, and was taken as a link's is.

**Fix.** What a courier has confirmed stays in the gateway's store whatever the budget, until the archives have signed for it again in answer to a later question. That is one more trip. Only a card that runs short drops it sooner.

**What stays.** `watch-delete` still deletes the logger's file on the first word, and the copy that is left opens only with the recovery phrase. No number of trips closes the gap, since the last word is always as old as the last trip.

**Cost.** One trip's data beyond the budget, and a round of signatures for each gateway at each trip.

**Test.** `a_copy_outlasts_its_budget_until_it_is_confirmed_and_by_courier_until_the_next_word` in `crates/sync/src/publisher/tests/proofs.rs`.

**Expected to fail.** [A script](../../testing/known/bugs/lim8_watch_delete_goes_by_a_couriers_old_receipts.py) shows what stays: the logger's file is deleted, and three more trips do not bring it home.
