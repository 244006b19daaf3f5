# well5: follower repeats a log that is saved again

Status: replaced by [Following by the table](../following-by-the-table.md)

**Who found it.** A model that attacked the fix of left26.

**How it showed.** A follower printed 158,931 rows of a log that had 79,466.

**Cause.** `Tracker::save_again_among` starts the file over, and the follower does not take the copy for rows that it has printed.

**Fix.** A follower keeps a hash of the file, offset and text of each of its last 200,000 rows, and prints none of those again.

**Also weighed.** Leaving out the offsets that were passed needs no memory. But a card that is put back can have other rows at those offsets, and they would be hidden. Comparing the two copies is not possible, since one is lost.

**Cost.** Up to 5 MB in a follower.

**What stays.** The hashes are not in the bookmark. A follower that has been restarted, or a longer log, still has rows repeated.

**Test.** Its script in `testing/known/settled`.
