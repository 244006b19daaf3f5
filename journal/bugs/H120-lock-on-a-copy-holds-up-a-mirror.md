# H120: another program's lock on one copy held up `get -r`

**How it showed.** A tester who attacked the fix of [W163](W163-two-mirrors-splice-a-copy.md) found it, on real processes. A program held a shared `flock` on one copy in a mirror, and that file grew.
`get -r` waited with no word, and brought no later file up to date. It ended, with the right bytes, once the lock was let go. That broke P42, since the copies that waited were neither current nor named.

**Cause.** That fix took a lock on a copy before it added to it, on Unix, and waited for that without limit.

**Fix.** It does not wait. That one file fails and is named, and the rest are written. Of two runs that add to one copy at once, the second would have failed anyway.

**Test.** `a_copy_that_another_program_has_locked_fails_and_is_not_waited_for` waited without the fix.

**Cost.** A copy does not grow while another program has it locked.

**Attacked.** A tester reran the first script, which now passes. Under a shared or an exclusive `flock` the copy was untouched and named, the others were written, and the next run added just its new rows. A POSIX lock, or one on the folder, held up nothing, and a locked copy was still replaced by another version.
`--follow` named the file once for each lock, and had it current within 8 s of the lock's end, with no new row to wake it. W163 stayed fixed when one run was stopped just before or just after it took its lock, while another replaced or extended the copy. Nor was any copy spliced in about 3,400 overlapping runs.
