# lead8: a burst and a trim between two looks hid replicated rows

**How it showed.** A model that followed up earlier testers' leads found it. A script added 700 rows to 1,000 and kept the last 800. `get -r` lacked 900 rows.

**Cause.** The new file was compared with the saved length, and not with the log's real one, and so passed for a rolling window.

**Fix.** No length is asked any more: a file that grew stays listed.

**Test.** `a_log_that_grows_and_is_trimmed_between_two_looks_has_each_row_listed_once`.
