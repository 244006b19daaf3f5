# W79: a `touch` ended the warning of lost rows

**How it showed.** A file that is not of rows grew, had its time set, and was begun again on a wiped gateway. The read did not warn. A tester of the clients found it.

**Cause.** The reader judged whether it had grown by its last part alone, which had no bytes.

**Fix.** It looks for any part with bytes after the first (`conflict.rs:had_grown`).

**Test.** `a_file_has_grown_though_its_last_part_has_no_bytes` failed without the fix.

**Cost.** Such a read looks through the earlier file's parts.

**Attacked.** A tester read the change, and played its script again, which passed. No other fault was tried.
