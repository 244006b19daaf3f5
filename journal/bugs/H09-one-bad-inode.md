# H09: one bad inode stopped a node, and `recover read`

**How it showed.** With one segment's inode cleared, neither a gateway nor an archive started, and `recover read` wrote nothing. A
file with any other lasting error sent the scrub back to its start, for ever.

**Cause.** A log that was missing or damaged was left out, but real disks say EIO, EBADMSG or EUCLEAN, and those were not taken
for damage.

**Fix.** `FsDisk::open` gives those the same kind as a bad sector. Nothing is deleted, so the file is indexed again if it opens at
a later start. A scan counts it as a damaged stretch. A scrub that meets any other error reports it, and goes on beyond that file.

**Test.** `a_bad_inode_costs_its_own_file_and_stops_neither_a_node_nor_a_rescue`, on a real ext4: `recover read` gave the wrong
exit code. `a_scrub_goes_on_past_a_file_whose_error_lasts` met the same error again.

**Cost.** None.

**Attacked.** An archive mended bad inodes of a key log, a segment and a large file. But `recover read` then missed the large file, which it
looked for under its bad name. The scan now gives the path that it opened.
`a_rescue_finds_a_large_file_that_was_mended_beside_its_bad_inode` got exit 3 before.
