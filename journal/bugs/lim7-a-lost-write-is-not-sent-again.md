# lim7: a lost write was not sent again by courier, nor while a pledger was dark

**Who found it.** A model that read the recorded limits.

**How it showed.** Two of a write's three holders lost their disks and the third stayed dark. The gateway never sent its copy again.

**Cause.** One unheard pledger protected a write for as long as it was a member.

**Fix.** A write is unfound, and is sent again, as soon as a pledger in reach lacks it, or its holders have been dark for a day.

**What stays.** An export still does not carry the copy of a file that was `put`. Watched files are saved again, and so do travel.

**Cost.** A station whose holders are all dark for over a day sends what it has again.

**Test.** `blindmesh-sim --losses --proofs` wipes two holders beside a dark one. The day has no test.

**How far it reaches today.** A courier does not carry a gateway's copy of a lost write. Watched files are saved again, and so do travel.

**Expected to fail.** [A script](../../testing/known/bugs/lim7_courier_does_not_carry_the_copy_of_a_lost_write.py) shows what stays: three trips of a courier do not bring back a file that was `put`, and a link does.
