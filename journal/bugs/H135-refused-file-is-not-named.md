# H135: a file that could not be opened, for lack of permission, was not named

**How it showed.** A tester gave the lead. Each file of an archive's folder was then given to another user in turn. For one in `data/keys`, `data/segments` or `data/large`, `recover read` said only "Permission denied". So did a start, for the first two.

**Cause.** The store passed on the system's error, which has no path.

**Fix.** The one place that opens the store's files adds the path to that error. The command still stops, with exit 1: the file is intact, and a `chown` gives the whole answer.

**Test.** `a_file_that_may_not_be_opened_is_named` fails without the fix.

**Cost.** None.

**Attacked.** Each file of an archive's `data` was made unreadable in turn, and each that stops `recover read` or `verify` is named. A folder is not.
