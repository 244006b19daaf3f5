# W110: `recover read` of a folder with no `data` succeeded

**How it showed.** A tester of the ways of reading took away an archive's `data`, as when its disk is not mounted. The rescue wrote no file, and exited 0. So it did with a gateway's or a laptop's folder.

**Cause.** It needed only a roster, and a folder that is missing lists as an empty one.

**Fix.** It exits 3 if the folder has no batch at all, or is not an archive's. Whatever is there is written first.

**Test.** `recover_read_does_not_succeed_on_a_folder_whose_data_is_gone` got exit 0 without the fix. The folder of another role has no test.

**Cost.** The rescue of a mesh in which nothing was ever saved exits 3 too.

**Attacked.** A tester read the change and played the script again, which found all well. No variant was tried.
