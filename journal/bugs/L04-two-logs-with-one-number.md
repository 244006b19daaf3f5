# L04: a kill in a log's first write deletes later saves

**How it showed.** After the kill, later saves were deleted, or the gateway spun and sent nothing.

**Cause.** The torn log had a capsule and no object. It would take no held row, so a second log got the same number. The two were in no order: the wrong one could pass for spent, and a scan went from one to the other for ever.

**Fix.** A start empties a log that has taken no position, and uses it again. A scan only moves forward. Where an earlier version has left such a pair, the one that reads whole and has no object is deleted.

**Test.** `a_log_whose_first_write_was_torn_shares_its_number_with_no_other` finds three logs without the fix. `two_logs_that_an_earlier_version_gave_one_number_lose_nothing`. The planted bug is `keep-twin-logs`.

**Cost.** None.

**Attacked.** The first write was also torn after 60, 5,000 and 9,000 bytes, on four gateways each. Every later save arrived.
