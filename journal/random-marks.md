# Marks are random, and a catalog keeps no hash

Status: current

**The problem.** A removed laptop keeps its catalog. That had each S3 upload's MD5, and each part's marks, which were hashes
under a key that followed from the gateway's own. A review guessed ten short readings out of ten from the MD5s. With a stolen
gateway's key it guessed a logger's 30 rows in a second: each row has a mark, so each guess is of one row.

**Why no other key will do.** Marks did two jobs. They chained a file's parts, and they showed that a wiped gateway had saved
the same bytes again, so that a read need not warn. For the second, a wiped gateway must work out the same mark from its
identity and the file. Whatever it can work out, its thief can, from a guess. These were reasoned through; only the last was built.

| | Fails when |
|---|---|
| A key for each file, erased with its cursor | A cursor outlives its file by a week, and a card's free blocks for longer. And a wiped gateway has new keys, so all its files warn for good. |
| The catalog blinds marks with a capsule's seed, which it never keeps | That one capsule is pinned, or is the one on the stolen gateway. And no label can be taken in while it is out of reach. |
| Random marks alone | A wiped gateway's files warn for good. |
| Random marks, and compare the bytes of two rivals | Every read of a range fetches two whole files. |
| **Random marks in the catalog, and a digest that stays in the label** | Chosen. |

A mark is drawn when a part is saved, and kept in the cursor. Stitching needs only that equal marks mean equal bytes, so it did not
change. The keyed hash became the part's *digest*. When a read finds a conflict, it opens the two labels, and drops the conflict if
their digests agree. If a label cannot be opened, the warning stands. The digest is still keyed, since a pin opens its neighbours' labels.

**The price** is nine bytes for each part on the radio, one more seed for each read of a file that was saved twice, and a warning
for such a file where it is pinned and no archive is in reach.

**ETags.** Making every ETag up from the id would have been simplest. But an upload's answer must be its MD5, rclone checks its
copies by the MD5s in a listing, and s3fs sends a listing's ETag back in `If-Match`. So the catalog keeps one bit, and S3 opens the labels
of a page's objects, whose seeds come in one query. Stored checksums and user metadata have the same way in: `Reader::attributes`.

**Two times.** A label now has its file's own time, for seven bytes. We meant to put that in place of the time of saving, which
costs nothing. But `--trust-before` goes by the time of saving, and a logger whose clock says 2000 would have had all its thief's rows trusted.

**The last row in memory** was on the stack, where hashing had left it. Freed memory was wiped, and so was the stack after a cipher,
but the watcher hashes for itself.
