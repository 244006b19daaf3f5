# H120: another program's lock on one copy held up `get -r`

**How it showed.** A tester who attacked the fix of [W163](bug-W163-two-mirrors-splice-a-copy.md) found it, on real processes. A program held a shared `flock` on one copy in a mirror, and that file grew.
`get -r` waited with no word, and brought no later file up to date. It ended, with the right bytes, once the lock was let go. That broke P42, since the copies that waited were neither current nor named.

**Cause.** That fix took a lock on a copy before it added to it, on Unix, and waited for that without limit.

**Fix.** It does not wait. That one file fails and is named, and the rest are written. Of two runs that add to one copy at once, the second would have failed anyway.

**Test.** `a_copy_that_another_program_has_locked_fails_and_is_not_waited_for` waited without the fix.

**Cost.** A copy does not grow while another program has it locked.
