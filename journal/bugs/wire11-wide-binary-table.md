# wire11: a binary log with a long header was hidden by the next

**How it showed.** A model that tested files as loggers really write them found it. A table of 200 columns was begun again while the gateway was off, and the old one left the listing.

**Cause.** The two began alike, since all that was compared was header.

**Fix.** [No guess hides a file that grew](../leaving-a-listing.md).

**Cost.** Readers cannot tell such a header from records either, so they warn that the two may share some.

**Test.** `a_binary_log_stays_listed_though_the_next_has_the_same_long_header`.
