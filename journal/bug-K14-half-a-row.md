# K14: half a row read as whole

**Who found it.** A model that replayed the recorded limits.

**How it showed.** A logger died in mid-row, and reads gave 12 for 1234.

**Cause.** A finished file is saved to its end, since many have no last line ending.

**Fix.** The gateway marks a last line that has fewer fields than each of the eight before it, or a shorter last field where theirs are all as long. Reads then warn, with the code `torn`. To leave it out would lose a true short reading, and keep `watch-delete` from ever deleting the file. **Still open:** S3 has that warning only in a header, and a cut in a last field of no fixed width cannot be seen.

**Test.** One script in `testing/known/settled`, and one in `bugs` for what is left.
