# W168: a laptop's `sync` returned without a replicated batch that it knew of

**How it showed.** The simulator found it, with `--tricks`, in seed 4156093: "sync returned before it listed" a batch. That breaks P4.

**Cause.** The laptop had reached one archive, which had yet to fetch the batch. Its dials to the three that held it were hanging. It heard those
three through the first, and their signed lists had the batch. But it gave every archive only a second and a half to answer directly, and then
went by those that had.

**Fix.** `follower/catch_up.rs`. When a laptop begins to catch up, it asks for a new list from each live archive that it hears only through
another. It goes on waiting for such an archive until that list has come and has nothing that it lacks, or the dial has ended, or a dial's 30 s are over.

**Tests.** `a_laptops_sync_waits_for_a_slow_dial_to_archives_that_have_what_the_nearest_lacks` failed without the fix.
`a_laptops_sync_does_not_wait_for_a_slow_dial_to_archives_that_have_nothing_new` guards the usual case.

**Cost.** While a laptop's dial to a live archive hangs, that archive can delay its `sync` and its start by 30 s, where it was a second and a half.

**What `sync` does not prove.** Once its dials have failed, a laptop has caught up only with the archives in its reach, as before. Reads do not
rest on that: each makes [its own test](../../docs/READING.md#is-the-answer-whole).

**Attacked.** With one of five archives paused or killed, a laptop's `sync` and `get` took no longer than before the fix. No live archive's dial was made to hang.

## Found with it: the simulator did not know how long `slow_archive` lasts

Seeds 4155607 and, with `--cards`, 4154925 ended with "an alert stands". In each a lying archive had held up an upload, and `slow_archive` rightly named it.
The liar then reformed, and the simulator wanted every alert gone in ten minutes, though [this one](A05-false-progress.md) lasts an hour. Now all else must still
hold in those ten minutes, the alert may stand only if it names the liar, and the whole check must pass once the hour is over.
