# W84: a file that had been empty passed for a log

**How it showed.** Under `--watch-delete`, two contents of a file of state were joined with no warning. The seeded histories found it, at seed 13188.

**Cause.** A file that grows after it was finished shows that its logger appends. But any file fits a cursor that has saved nothing, so a rewrite passed for that.

**Fix.** It counts only if some of the file had been saved, and is still there.

**Test.** `a_file_that_was_empty_for_a_while_is_no_sign_that_its_logger_appends` failed without the fix.

**Cost.** None.
