# rush4: a card that returns as another device lists a log twice

**Who found it.** The model tester `rush`, on unchanged programs.

**How it showed.** The class is WRONG. An ext4 card is taken out of a running gateway, its undated log is added to and renamed, and it comes back as another device, as `sda1` becomes `sdb1`. The log is then listed under both names, with a warning. In the first trial a log that had had only its header was also called overwritten. It breaks P58. It showed in 1 play of 1 of the final script, and in that trial. `2e17df333` and the control were right in both.

**Cause.** `Identity::may_be` in `identity.rs` compares device numbers. A cursor in memory keeps the number of a mount that has gone, though the inode and the fine time of birth are equal.

**Fix.** Whenever a card has come or gone, the cursors forget their devices, as they do at a start. Each learns its own again when its file is found. Letting an equal birth outweigh the device would have mixed up two cards that were cloned from one image.

**Cost.** One pass over the cursors in memory at each mount. Nothing is written.

**Test.** `testing/known/settled/rush4_card_that_returns_as_another_device_lists_a_log_twice.py`, and `a_file_is_the_same_on_a_card_that_has_come_back_as_another_device`.
