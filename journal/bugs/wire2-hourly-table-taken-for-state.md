# wire2: an hourly table was taken for state, if its times had no colon

**How it showed.** A model that tested files as loggers really write them found it. Each day's 24 rows left the listing when the next day's came.

**Cause.** All began with one date, and no other field looked like a time, so they seemed to be of one moment.

**Fix.** A date alone is no moment, and a date may be written with characters between its numbers. **Campbell's `101,2027,4,0100` still has no time that the gateway knows,** so such a table becomes a version, and its name warns.

**Test.** `a_short_table_whose_rows_begin_with_their_day_is_not_of_one_moment`.

## Later

**Fix.** No form of time is looked for. A table whose last eight rows count upwards stays listed, unless the next file has the last row's number too, as a table of channels has. That also mends the short table of K11.

**Test.** `a_short_table_of_numbered_rows_stays_listed_unless_the_next_has_its_numbers`.

## Today

**It came back.** [The four rules](../four-rules.md) folded every file that never grew, and this script was changed to accept the warning. A model that read the known issues against the tests' history found that.

**Fix.** By [the rule for tables](../tables-that-stay.md), which also has the cost. A table with no known time is one of channels only if the next ends with the same leading words. `101,2027,4,2300` does not come again.

**Test.** Its script in `testing/known/settled` demands every day again, with no declaration, and fails on `2e17df333`. `a_daily_table_stays_listed_whatever_its_rows_look_like` tests the rule.
