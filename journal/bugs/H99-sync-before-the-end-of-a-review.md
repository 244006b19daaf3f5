# H99: `sync` ended while files that had been set aside were still being deleted

**How it showed.** `a_courier_takes_what_is_set_aside_and_its_receipts_clear_that` failed once on a busy machine, with `large-*` files in the outbox after `sync`. A tester of the fixes
made each deletion take half a second. The test's steps then failed eight times in eight on `73729c09`. Since [W119](W119-set-aside-passed-for-unreadable.md) the `import` clears those
files itself, but a gateway that sends such a log over its link still showed it, four times in four. The files were empty, and went a moment later.

**Cause.** A review forgets a log, and then deletes the empty files that stood for its bodies. A `sync` waited only until no log was set aside.

**Fix.** It waits for the review to end too (`publisher/strays.rs`). The test is as it was.

**Test.** `a_sync_waits_for_the_end_of_a_review_that_has_already_forgotten_its_log` failed without the fix. With slow deletions, the outbox is now clear after each `sync`.

**Cost.** Such a `sync` waits for a few more deletions.

**Attacked.** Another tester made each deletion take half a second. After `sync`, with and without a running node, the outbox had only its cursor.
