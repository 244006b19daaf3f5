# wire4: S3 gave two keys one name

**Who found it.** A model that tested the clients.

**How it showed.** `level.csv` and `gauge/level.csv` both got a 200 on the gateway `gauge`, and one hid the other.

**Cause.** A gateway's key may leave out the station's name.

**Fix.** In part. The gateway remembers how each of at least 28,000 names was spelt, and refuses the other spelling. **A restart forgets that, so the bug is open.** A table on the card would end it, but would let a thief check guesses at uploaded names, and cost a write for each upload.

**Test.** The script, which still fails with `--restart`.

**Cost.** About 1 MB of memory at most.
