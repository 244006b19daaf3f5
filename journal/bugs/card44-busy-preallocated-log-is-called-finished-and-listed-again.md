# card44: busy preallocated log is called finished and listed again

**Who found it.** The model tester `card`, on the unchanged programs of `2e17df333`.

**How it showed.** One log is listed again every `watch-finished-after`, for good, with warnings.

**What it takes.** A busy logger fills a preallocated log, and closes it between rows.

**What it breaks.** P58, Q153.

**Cause.** The wait for an unended tail went on as long as the tail was unchanged, and padding always is.

**Fix.** The wait begins again whenever rows are saved, and does not count in a scan that has found one.

**Cost.** None. A preallocated log that does rest for `watch-finished-after` is still saved with its padding, and is another file once it is filled further.

**Test.** Its script in `testing/known/settled`, and `a_preallocated_log_is_one_file_that_promises_no_rest`.
