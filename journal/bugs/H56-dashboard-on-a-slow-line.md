# H56: on a slow line the dashboard never refreshed

**How it showed.** In Chromium, with a line on which the page took 12 s, no refresh ever brought the news.

**Cause.** A refresh had 8 s in all.

**Fix.** It is given up after 8 s without a byte.

**Test.** `a_page_is_kept_current_however_long_it_takes_to_arrive` timed out without the fix.

**Cost.** None.
