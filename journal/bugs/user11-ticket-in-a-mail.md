# user11: no ticket survived a mail's body

**How it showed.** A model that tested as a new data manager found it. Wrapped at 76 columns, it was called damaged.

**Cause.** The parser took exactly one line.

**Fix.** It looks for the prefix, skips white space and `>`, and ends at the first word's end at which the checksum fits. A long run of such letters outside any request is refused, so that one which has lost its start is not passed over as a greeting.

**Cost.** None.

**Test.** `requests_and_tickets_survive_a_mail_and_one_that_is_cut_is_not_passed_over`.
