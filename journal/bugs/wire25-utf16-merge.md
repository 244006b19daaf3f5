# wire25: a UTF-16 log that was added to another was listed twice

**How it showed.** A model that tested files as loggers really write them found it. `today.txt` was appended to `year.txt` and deleted. Both stayed listed, in silence.

**Cause.** The search for its rows took a line ending for one or two bytes.

**Fix.** It asks the code that knows the encoding.

**Test.** `a_wide_log_that_is_added_to_another_is_listed_only_there`.
