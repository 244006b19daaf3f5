# lead4: Python took a local time for UTC

**How it showed.** A model that followed up earlier testers' leads found it. East of Greenwich, `since` an hour ago left out a file that was two seconds old.

**Cause.** A `datetime` with no zone went to the program as it was.

**Fix.** It is a local time, as elsewhere in Python.

**Test.** `test_a_time_with_no_zone_is_local`.
