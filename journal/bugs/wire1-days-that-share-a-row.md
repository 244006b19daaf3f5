# wire1: days that shared their midnight row hid each other

**How it showed.** A model that tested files as loggers really write them found it. Each export ran from 00:00 to 24:00, and only the last was listed.

**Cause.** One shared row and a like length made the next day a rolling window.

**Fix.** The place of the old last row in the new file shows how much was kept. A dated table stays listed if it has lost most of its rows, or over a quarter and 4 kB.

**Test.** `a_day_stays_listed_though_the_next_begins_with_its_last_row`.
