# W173: a binary `.dat` was joined to the deleted one before it, with no warning

**How it showed.** A tester who attacked the fix of [W164](W164-binary-dat-is-cut-at-a-newline.md) found it, on real processes, with no fault. A logger wrote 9,000 binary bytes to `burst.dat` over three looks, and `--watch-delete` deleted it.
The logger then wrote 8,000 others under that name. `get` gave all 17,000, and exited 0 with no word. Named `burst.bin`, it read as the new file, and warned of the old.

**Cause.** Its name still made it a log, and it had been seen to grow, so the join counted as sure. Binary bytes have no first row whose time could put that in doubt.

**Fix.** A `.dat` that is binary when it is deleted is never continued. The next is a new version, and a read warns of the earlier bytes. Bytes that pass for text are still rows.

**Test.** `a_deleted_dat_file_is_continued_only_if_it_was_text` fails without the fix.

**Cost.** If a logger did mean to append to such a file, its parts are now versions, and S3 refuses the name until an admin settles that, as for any other binary log. One of 4 kB or more that is only overwritten takes a `settle` too.

**Attacked.** A tester reran the first script, which now passes, and tried 17 pairs of files, with and without a kill of the gateway after the deletion. Random bytes and floats read as the new file, with a warning, also as `.DAT` or `.dat.1`, and when the next was longer, empty or text.
Rows were still joined, even with zeros among them. Rows that ended in 3 kB of noise were not, and the read warned. But a binary file whose last 4 kB pass for text is still joined in silence, which is [W174](W174-padded-binary-dat-is-joined.md).
