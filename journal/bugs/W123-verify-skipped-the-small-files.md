# W123: `verify` did not read the small files

**How it showed.** A tester of the operator's tools flipped a bit in each file of a folder in turn. For those in `data/files`, and for `identity/envelopes`, `verify` said that all was intact.
On a running node it also missed `identity/roster` and the keys.

**Cause.** The scrub reads only what the index names.

**Fix.** `verify` reads them too (`node/verify.rs`), and names each bad one in the log. Of a file in `data/files` it checks both copies, and writes a good one over a bad one.
`identity/roster` and `identity/envelopes` are written again from what the node has. A key or the profile counts as damaged if it differs from its spare, and is left as it is.

**Test.** `verify_finds_rot_in_the_small_files_and_mends_what_it_can` found exit 0 for all six cases of rot without the fix.

**Cost.** A small file whose copies are both bad makes `verify` exit 3 until the node next saves it. `data/spending.json` has no checksum, and is not checked.
Rot that a start mends, as it does in `identity/roster`, is not counted by a `verify` that had to open the node.

**Attacked.** `verify` ran about 2,100 times on busy gateways, laptops and archives, beside saves, a watcher, a disk budget, pins, 37 admissions and removals, and 20 kills of an archive. It never reported damage.
It does not count a small file that has been deleted or cut to nothing, since some are empty by design.

**What the fix broke.** A full run of the tests found it. Only `fsck` mends a bad inode, so one for a spare or a small file made every `verify` exit 3, and advise a `sync` that could not help.
That hid whether the objects had been mended. Now a running node counts such a file once, as it does a segment, and `verify` brings up to date the `disk_errors` alert that names it.
`an_archive_starts_mends_itself_and_takes_more_whichever_file_has_a_bad_inode` timed out every time without this, at `identity/profile.json.spare`.
