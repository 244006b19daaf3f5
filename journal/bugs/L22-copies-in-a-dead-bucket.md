# L22: `remove` counted copies in a bucket that was down

**How it showed.** A tester of the operator's commands found it. One of four archives had moved its data to a bucket, which was then emptied. With `cold_store_down` standing, `remove` of a healthy archive went ahead, and left two copies.

**Cause.** The check goes by claims. Such an archive goes on claiming, and is discounted only by the counting node's own audits, which a laptop that runs for one command never makes.

**Fix.** An archive that reports `cold_store_down` or `disk_failed` does not count among the copies that stay (`follower/census/mod.rs`).

**Test.** `a_removal_does_not_count_on_copies_in_a_bucket_that_is_down`. Before, the removal went ahead.

**Cost.** While a bucket is down, retiring another archive may take `--force`, even if all that matters is on the first one's own disk. `below_three` still waits for an audit, and `archive_cold_store_down` stands meanwhile.

**Attacked.** A tester tried a running laptop, and a removal just after the bucket was emptied. Both refused. Just after that archive restarts it has yet to report the outage, and `remove` went ahead in four runs of four. Four seconds later it refused.

**Second fix.** An archive that has a bucket in use now asks it once before its first heartbeat (`TieredDisk::probe`). One that has not answered in 5 s counts as down until it does, so a silent bucket delays a start by that long.
`an_archive_that_has_just_started_does_not_pass_for_one_whose_bucket_answers` covers it.

**Attacked again.** Another tester started an archive whose bucket was silent, refused connections, or was empty. Each had the alert at once, and the silent one took 5 s to start. `remove` was tried in the first two, and refused.
The alert ended within a second of the objects' return, a stop did not hang, and a healthy bucket raised none.
