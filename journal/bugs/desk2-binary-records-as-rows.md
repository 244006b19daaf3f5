# desk2: a follower prints binary records as rows

**Who found it.** A model that attacked the fixes.

**How it showed.** A binary table had a header of text, which was saved first. The follower printed 82 rows of junk for 1,800 records.

**Cause.** Since [client3](client3-zero-byte-drops-rows.md), a file that began as text stayed so, and only a zero made a line noise.

**Fix.** Among bytes that are mostly not text, a line must be UTF-8 with no control character.

One short stretch still passed that by chance. So a line of under 12 bytes that follows noise must also have as many fields as the last row.

**Test.** The script.

**Cost.** A true row of that kind is left out too, with the warning.
