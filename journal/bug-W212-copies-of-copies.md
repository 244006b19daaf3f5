# W212: a follower repeated the rows of restored cards

**How it showed.** A script of random wipes and restores found it. Twelve restores printed 97 rows for 16.

**Cause.** Each card's copy was compared only with files that the bookmark had passed, and [those were often not the right ones](following-rows.md#copies-of-copies).

**What was tried.** The follower left out a dated row that another card had at the same offset under the same name. That [dropped new rows](bug-rows8-follower-drops-rows-after-a-reboot.md), so it was taken out, and the bug is open.
