# loss5: `--watch-delete` deleted an orphan that had been rotated

**Found by** a model that attacked the fixes for deltas.

**How it showed.** With no link, a file was saved as a delta and rotated, and a new file took its name. Its base was retracted. It was deleted, and its name could not be read.

**Cause.** A memo replaced any older one of the same name, even that of another file.

**Fix.** Another file's delta leaves a stub while it is unsent or an orphan.

**Test.** `an_orphan_is_sent_again_though_it_was_rotated_and_another_file_took_its_name`.
