# L18: four suspected losses

**How it showed.** These were found by reading. A seal that could not be read for a moment was zeroed. `get -o`, `get -r` and
`admit` put a new file in the place of an old one without asking whether the disk had kept it.

**Cause.** `read_key` took an I/O error for rot, and had the record overwritten. A rebuild of the index stepped over such a
stretch for good, so its seals could be neither used nor erased. `WholeFile::commit` renamed without an fsync, which is where a
share or a failing disk reports its errors.

**Fix.** Only a record that was read, and fails its checksum, is overwritten. A stretch that was not read is noted, and each
start, scrub and erasure tries it again: its records are then filed, or erased if they have been fetched since.
`WholeFile::commit` syncs first.

The other two were in the making of `data/`, whose own name was never synced, and in the cure for `cloned`, which had the operator delete a folder that might hold a backlog.
The machine's folder is now synced before `data/` gets its first mark. The cure, in the alert and in the handbook, begins with a `sync` that succeeds.

**Test.** `the_name_of_a_new_data_folder_is_made_durable` saw no fsync of the machine's folder. `a_seal_that_could_not_be_read_for_a_moment_is_kept_and_found_again` lost the seal.
`an_erasure_also_reaches_the_copy_of_a_seal_that_once_could_not_be_read` found it still on the disk. In
`get_keeps_the_old_file_if_the_disk_cannot_keep_the_new`, `get` succeeded though every fsync was made to fail.

**Cost.** One fsync for each file that `get` writes.

**Attacked.** The first block of an archive's key log could not be read while its index was rebuilt and `verify` ran, and the archive was
then killed. Once the block read again, that archive alone gave every file.
