# desk1: a follower dropped new readings that looked dated

**Who found it.** A model that attacked the fixes.

**How it showed.** A rain gauge saved one row for each tip, under one name. If the row had a day, a firmware version or a serial number, the follower printed one tip of four.

**Cause.** The fix for [client13](client13-each-version-printed-whole.md) took an equal row with anything like a date for a repeat.

**Fix.** That memory of rows is deleted. A repeat can be seen and removed later, and a dropped row cannot. A stricter test of dates would still have failed on a clock that is stuck.

**Test.** `each_version_is_printed_though_it_equals_the_one_before`, and the script in `testing/known/settled`.
