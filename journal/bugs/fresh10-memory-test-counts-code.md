# fresh10: a test of memory failed by the size of the debug build's code

**Found by** `an_object_of_two_gibibytes_passes_through_in_little_memory`, in a full run of the tests.

**How it showed.** The analyst peaked at 65,576 KiB against a bound of 65,536. In four more runs it peaked between 53,544 and 66,044.

**Cause.** Two thirds of that is the debug build's own code, which grows with every fix. The rest varies with how far the read's window opens.

| Mapped code after a large read, KiB | Gateway | Archive | Analyst |
|---|---|---|---|
| Debug build of 3246982c | 14,752 | 30,840 | 40,032 |
| Today's debug build | 15,948 | 32,596 | 43,660 |

**Options.** Compiling the three largest crates for size took only 9% off the program's code. A smaller window would slow reads on long lines, for the sake of a build that nobody ships.

**Fix.** The test was changed, and not the product. For the analyst it leaves mapped files out, as the watcher's tests of memory do. The bound is the old one less the code's share at 3246982c, so there is as much room for data as there was then.

**Second reading.** Another model judged it as strict for data, but not in total: the analyst may now take 3,628 KiB more. A first form did the same for all three nodes, and would have let a gateway pass its promised 32 MiB. The gateway's and the archive's bounds are therefore as they were.

**Cost.** This test no longer notices growth of an analyst's code. [The measured cost](../cost-of-the-bold-fixes.md) shows that a release build's memory has grown too.

**The archive too.** Its bound was near as well. Alone it peaked at 56,860 and 59,856 KiB. With four copies of the test at once, one archive took 36,832 KiB beside its code, which is over the bound.

**That was glibc's heaps.** An archive had one for each of its threads, and each stayed at its own peak. It now has one, as the other roles had. These are the archive's peaks in KiB, with six copies of the test at once, three times over.

| Setting | Least | Most | Over the bound |
|---|--:|--:|--:|
| As it was | 55,700 | 74,828 | 4 of 6 |
| One heap | 49,768 | 58,216 | 0 of 6 |
| Blocks of 128 KiB or more are given back | 50,580 | 54,436 | 0 of 6 |

The last would have mapped every large parcel afresh, and one heap removes a special case. Its threads now share that heap's lock, which [the last measurement](../cost-of-the-bold-fixes.md) includes.
