# H106: a scan in the midst of a write saved an empty part, and ended a hold

**How it showed.** `a_row_after_a_quiet_spell_leaves_at_once_and_the_next_wait_for_a_sync_or_a_put` failed in one full run, and in 2 of about 500 runs alone. Rows left that should have waited, or there were six objects for four.

**Cause.** The kernel dates a write before it adds the bytes. A listing in between saw a file that had been written and had not grown, so the watcher saved a part with no bytes, to say that this was the latest under its name.
Since [W132](W132-write-with-no-row-is-gathered.md) such a part also ends a hold.

**Fix.** Before it saves a part with no bytes, the watcher waits for any write that is under way (`wait_for_writes`), and the file must then be just as it was listed. Otherwise the next scan saves the rows.
A write that really adds no row is treated as before.

**What was weighed.** To wait for a second scan would only narrow the gap, since a writer can wait long for the journal. To hold the empty part and send it behind the gathered rows would still cost an object.

**Test.** `a_write_that_is_listed_between_its_time_and_its_bytes_saves_no_empty_part` fails without the fix. No test can hold a real write in that gap, so the wait was measured with a loop of `stat` beside 1,500 appends.
Without it, a second `stat` still lacked the bytes in 1,278 of 1,360 such sightings on ext4, and in 100 of 1,263 on tmpfs. With it, that was so in none of 621 and none of 1,353.

**Cost.** One more call for each part with no bytes. On a file system that does not wait, such as FAT or a share, the gap is only narrower. Such a part costs some radio, and never a right answer.

**Attacked.** A tester read the change, and found nothing. It was not tried on real processes.

**Attacked again.** 23,511 rows, with half rows, touches, rotations and kills, all read rightly.
