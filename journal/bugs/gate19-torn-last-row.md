# gate19: a log that ended in a torn row was hidden by the next

**How it showed.** A model that tested the watcher found it. A logger died after writing "2026". The next log of that name hid 200 rows.

**Cause.** Rows were hashed by as many words as the last line had, so any two rows of that year were alike.

**Fix.** A table of dated rows ends with its last dated line, and no guess hides a file that grew.

**Test.** `a_log_that_ends_in_a_torn_row_shares_no_row_with_the_next`.
