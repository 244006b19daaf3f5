# W212: a follower repeated the rows of restored cards

**How it showed.** A script of random wipes and restores found it. Twelve restores printed 97 rows for 16.

**Cause.** Each card's copy was compared only with files that the bookmark had passed, and [those were often not the right ones](../following-rows.md#copies-of-copies).

**What was tried.** The follower left out a dated row that another card had at the same offset under the same name. That [dropped new rows](rows8-follower-drops-rows-after-a-reboot.md), so it was taken out.

**Fix.** The two cures of that page are in, and a third cause is found, which is probably the one that it could not trace. A follower looked for copies only if the *last* batches of its runs were of two cards. But later cards can go on in one run, so all of them could come in the first news and pass for one card. It now asks about each run's first batch too. A part that was put off is printed whole, so two copies cannot each leave rows to the other.

**Test.** The script, which printed 42 rows for 12 with the first two cures, and 12 with all three.

**Cost.** One more question for each run, when a part may be a copy.

In the recording of the newer features, seed 309 with shares, no follower then printed a row from two places within one of its lives.
