# W156: another read hid a rebuilt catalog from a listing that was under way

**How it showed.** A tester of the core found it, by attacking the fix of [W10](W10-rebuild-after-the-check.md). While `ls` was under way the link dropped, and the catalog rotted and was rebuilt, with its batches sealed.
Someone then tried a `get`. `ls` ended with 8,192 of 20,000 names, and exited 0 with no warning.

**Cause.** One count for the whole node said which rebuilds had been checked. Any read raised it, whatever it had asked about or found.

**Fix.** Each read has a count of its own (`Followed`). Only its own check raises that, or a look that finds nothing sealed. A read with `--stale` is let off only if its own check had heard no archive.

**Test.** `another_reads_check_does_not_hide_a_rebuilt_catalog_from_a_listing` got a short listing without the fix. The tester's script finds all well.

**Cost.** Every read that is under way at such a rebuild exits 3 if batches stay sealed, and not only the first.

**Attacked.** The tester's script found all well. A rebuild after batches had rotted away still cut a listing short: [W171](W171-rot-before-a-rebuild.md).
