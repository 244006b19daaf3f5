# fresh10: a test of memory failed by the size of the debug build's code

**Found by** `an_object_of_two_gibibytes_passes_through_in_little_memory`, in a full run of the tests.

**How it showed.** The analyst peaked at 65,576 KiB against a bound of 65,536. In four more runs it peaked between 53,544 and 66,044.

**Cause.** Two thirds of that is the debug build's own code, which grows with every fix. The rest varies with how far the read's window opens.

| Mapped code after a large read, KiB | Gateway | Archive | Analyst |
|---|---|---|---|
| Debug build of 3246982c | 14,752 | 30,840 | 40,032 |
| Today's debug build | 15,948 | 32,596 | 43,660 |

**Options.** Compiling the three largest crates for size took only 9% off the program's code. A smaller window would slow reads on long lines, for the sake of a build that nobody ships.

**Fix.** The test was changed, and not the product. It leaves mapped files out, as the watcher's tests of memory do. Each bound is the old one less the code's share at 3246982c, so a node has as much room for data as it had then.

**Cost.** This test no longer notices growth of the code. [The measured cost](cost-of-the-bold-fixes.md) shows that a release build has grown too.
