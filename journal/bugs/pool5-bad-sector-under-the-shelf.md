# pool5: a bad sector under the watcher's index is read again at every look

**Who found it.** A model that attacked the last fixes, on real processes. By reading, it is a regression from the fix of stress4, which made that file.

**How it showed.** In a folder of over 16,384 files, one bad sector was read about 70 times at every look. On a card that took 0.25 s to report each failure, a short-lived file was lost with no alert. With failures that came at once, nothing was lost.

**Cause.** `Shelf::find` and `Shelf::at` fall back at a failed read, but only a failed write renews the shelf.

**Fix.** Every read of the shelf notes a failure, and the next file of that listing moves the shelf to memory, as a failed write does.

**A first try failed.** It made new files at the end of the listing. The script still lost its file, since that one listing met the sector 74 times.

**Cost.** Until the next start, memory grows with the number of files again.

**Test.** `a_shelf_that_could_not_be_read_is_made_again_though_nothing_is_put_on_it`, and its script in `testing/known/settled`, which is heavy.
