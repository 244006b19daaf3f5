# W03: rows that were replicated drop out of a file in silence

**How it showed.** A power cut shortened a logger's file, and `get` and mirrors lost rows that they had had, with no word. A new or an old card did the same.

**Cause.** The gateway saved rows that were only in the kernel's cache. And a file that no longer fitted its cursor became a new version, with nothing to say whether the logger had meant that.

**Fix.** The logger's file is synced before it is saved from, so a power cut leaves it whole. For every other break, a new file of rows is *unvouched* unless the gateway knows that the
logger replaced the last one (`watch/continuing.rs`). A reader of an unvouched file finds the one before it, and warns unless it has that one's last rows, or that one was renamed. `retract` of the
old version ends the warning, so S3 does not refuse a logger's one file for good. A gateway that has forgotten everything vouches for nothing, so wiped cards and replacements need no rule of their own.

Two other designs were weighed, and not built. Reading the old file and the new one joined would give bytes that no file had, would repeat rows after an old card, and would mix two cards' rows, which is promised never to
happen. A flag in the label would make every laptop that is not yet upgraded refuse the part, so the mark is in the file's random number.

**Test.** `a_row_is_on_the_loggers_card_before_it_is_saved`, `rows_that_a_file_lost_while_the_gateway_was_off_are_warned_of_until_an_admin_ends_that`, `a_log_is_unvouched_unless_the_logger_was_seen_to_replace_it` and `power_cuts_that_take_back_a_file_do_not_take_back_its_cursor`.
Without the fix the row is not on the card, and the read names no other version. `a_file_that_is_begun_again_on_a_wiped_card...` asserted the silence, and now asserts the warning.

**Cost.** One more fsync for each part, on the logger's disk, and one for each round that saves, so that no power cut takes a cursor back with its file. S3 refuses a file that has lost rows until an admin acts, or the logger replaces it in view. A log that is emptied on purpose while its gateway is off warns too.
A listing may fetch 1 MiB of two versions to compare them. An unvouched file's number has 39 random bits, and not 64.

**Attacked.** The warning ended when the logger rotated the file, and a growing file that was not of rows had none. A reader now looks under the name with which the file began. Any file that was seen to grow
counts as one of rows, and a gateway that knows nothing of the last file leaves it to the reader to see whether that had grown. The tests are `the_warning_of_lost_rows_follows_a_file_that_is_rotated`,
`a_wiped_gateway_warns_of_any_file_that_had_been_growing_and_of_no_photograph` and `any_file_that_was_seen_to_grow_is_unvouched...`. Each fails without this. A listing now makes two more lookups for each file that has grown.

**What cannot be told.** A file that is emptied in view, by a logger's own power cut, leaves the same bytes and times as one that the logger empties each midnight. One that is cut to its first few lines leaves the same as a
new file with the same header. The logger's own replacement must read as the new file, and a warning would have S3 refuse such a logger for good. Files that were begun again before this change carry no sign of
which it was. In each case `ls --versions` has the rows.

**Attacked again.** The warning followed a cut file through two rotations, and the files after it had none. A file that was both cut and rotated while the gateway was off warned under its first name.
