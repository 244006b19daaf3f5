# wire19: a last row with no ending was lost when its file left

**How it showed.** A model that tested files as loggers really write them found it. 200 finished files were moved away within the hour. Those beyond the 128 that the gateway had open lost their last rows, in silence. On a card, one file did so after a minute.

**Cause.** The copy of a waiting row was used only if another file displaced its own, and each copy took an open file.

**Fix.** The copies are kept in memory, encrypted, for up to 16,384 files. One is saved when its file has gone and is not open. A row that waits across a restart is still lost if its file leaves while the gateway is off.

**Test.** `a_last_row_with_no_ending_is_saved_though_its_file_leaves_when_it_is_not_open`.
