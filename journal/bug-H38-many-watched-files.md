# H38: a gateway that watches 50,000 files passes its 32 MiB

**How it showed.** The process peaked at 88 MB. A test build now peaks at 86 MiB, of which 59 is the heap, against 2 with an empty folder.

**Cause.** Each file has a cursor of over 400 bytes in memory, and a record of its last scan. Each scan builds several more maps of all the files.

**Fix.** None. Taking 2,048 files to a round in place of 16,384, and boxing the records, saved nothing (85.7 MiB against 84.6), so that was undone.

**Test.** None.

**Cost.** None.

**Still open.** All of it. To fit, a file may cost about 240 bytes. So the cursors of files that are at rest must stay on the disk, and be read back when a stamp changes or a comparison is due.
