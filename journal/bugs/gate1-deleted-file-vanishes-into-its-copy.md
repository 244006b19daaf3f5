# gate1: a deleted file vanished if the folder had a copy of it

**How it showed.** A model that tested the watcher found it. A camera wrote each picture also as `latest.jpg`, and deleted the first name later. All pictures but the last were in no listing.

**Cause.** The gateway took a deletion for a move onto any file with the same bytes, even one that was about to be overwritten.

**Fix.** Without the inode as proof, no file is moved onto a copy that is saved, or onto a name that is declared overwritten. A deleted file keeps its name, and warns while its copy is listed too.

**Cost.** A move by copying and deleting is listed under both names, with that warning, if a look saved the copy in between.

**Test.** `a_file_that_is_deleted_beside_its_copy_keeps_its_name_and_the_copy_is_not_saved_again`.
