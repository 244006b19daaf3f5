# stress4: memory grows with the watched folder

**Who found it.** A model that tested large loads.

**How it showed.** With 110,000 files a gateway passed 32 MiB.

**Cause.** Each resting cursor keeps about 150 bytes in `cursors/resting.rs`, and the folder is listed again for each 512 files that are taken up.

**Fix.** A smaller record would only have moved the bound. Beyond 16,384 cursors, the records and their index are now in two files with no name, in `cursors/shelf.rs`. Memory keeps five bits for each. The files only repeat the cursors' own slots, so a record that cannot be read is made from its slot. If they cannot be written, as on a full card, all goes back into memory.

A debug build's peak was 30 MiB with 11,000 files, and 30 MiB with 110,000. No release build was measured.

**Test.** `the_cursors_of_a_very_large_folder_rest_outside_memory_and_are_found_even_if_that_file_fails`, and its script in `testing/known/settled`.

**Cost.** About 100 bytes of the card for each file, which are written again at each start, and two more reads for each file at each look. The folder is still listed again for each 512 files, so taking in 110,000 took that build 246 seconds of processor time, and 11,000 took 7. One listing could write its queue to the disk, for the later rounds to take from.
