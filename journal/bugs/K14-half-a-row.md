# K14: half a row read as whole

**Who found it.** A model that replayed the recorded limits.

**How it showed.** A logger died in mid-row, and reads gave 12 for 1234.

**Cause.** A finished file is saved to its end, since many have no last line ending.

**Fix.** The gateway marks a last line that has fewer fields than each of the eight before it, or a shorter last field where theirs are all as long. Reads then warn, with the code `torn`. To leave it out would lose a true short reading, and keep `watch-delete` from ever deleting the file. S3 refuses such a file, since no client shows a header, until an admin settles it or the node has `--s3-despite torn`. That also costs S3 a file whose last row is truly short. A cut in a last field of no fixed width cannot be seen.

**Test.** Two scripts in `testing/known/settled`.
