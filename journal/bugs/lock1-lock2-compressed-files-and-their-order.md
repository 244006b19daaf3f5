# lock1 and lock2: a follower lost or repeated the rows of compressed files

**Found by** a model that attacked the fix of [hub5](hub5-log-packed-unseen.md). lock2 was a regression.

**How it showed.** After a wipe, `--all` missed about half the compressed logs (lock1). A compressed table that was written anew, a `cp -p` of one, and its `gunzip` had their rows printed again (lock2).

**Cause.** A compressed file left its rows to any listed one that was older by its time, and then by its id. A wiped card's copy has the same time, and was itself left out as a repeat of the first. An overwritten one is not listed.

**Fix.** It leaves them only to one of the last 256 files that had its turn earlier, listed or not. That is the order which the search for a wiped card's copies goes by too, so the two cannot make a ring.
One that was put off leaves nothing to a compressed file. A plain file is left out if it has the name and all the bytes of a compressed one that this follower has printed whole, and a date.

**Test.** Their scripts in `testing/known/settled`.

**Cost.** Rows are repeated for a copy of a compressed file that is over 256 files old, and for a `gunzip` after the follower has been restarted, or of a file that is too long for one part.
