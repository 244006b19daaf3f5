# gate3: a file's second hard link was never saved

**How it showed.** A model that tested the watcher found it. After `ln -f img2.jpg latest.jpg`, that name read as an old picture for good, with no alert.

**Cause.** The watcher skipped any second link, so that a log would not be listed twice.

**Fix.** It skips one only if its name is that of a log and has never been saved. Any other is a file of its own. Its cursor notes that it is a link, so that deleting the other name is not taken for a move.

**Test.** `each_link_to_a_picture_is_saved_and_stays_listed`.
