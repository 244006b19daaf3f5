# user1: `--trust-before` dropped a time zone

**How it showed.** A model that tested as a new data manager found it. With `09:30:00.123+02:00`, two more hours of a thief's data stayed trusted.

**Cause.** It had a parser of its own, which skipped what followed a fraction.

**Fix.** It uses the parser of `--since`, as do a guest's `--until` and a station's rest. The plan prints the moment in UTC, and one that is over five minutes ahead is refused.

**Cost.** For a gateway whose clock was ahead, use `--trust-through`.

**Test.** `a_cutoff_obeys_its_zone_is_shown_and_cannot_be_in_the_future`. One test had used the year 2100 for "now", and now says `0s`.
