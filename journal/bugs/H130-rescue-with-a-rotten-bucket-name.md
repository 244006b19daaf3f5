# H130: one rotten byte in the name of its bucket stopped the rescue of a folder

**How it showed.** A tester of operators' tools changed a byte of `data/cold/location`. `recover read` wrote nothing and exited 1, though all the data was on the disk, and it did not name the file. That breaks P47 and P22.

**Cause.** A bucket that could not be opened was an error, though one that does not answer was not.

**Fix.** `Folder::data` goes on with the disk alone, and the rescue says why. It exits 3 whenever it has gone on without its bucket.

**Test.** `a_rescue_writes_what_is_on_the_disk_though_the_name_of_its_bucket_has_rotted` fails without the fix.

**Cost.** None.

**Attacked.** Six kinds of damage to `cold/location` each exit 3, and say why. A sound bucket exits 0.
