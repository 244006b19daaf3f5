# spec13: A CSV that began with `"TOB` was cut in mid-row

A model that tested the documents' claims found it. Its last reading was 12 for 1234.

**Cause.** Four bytes were enough to count as Campbell's binary table.

**Fix.** The whole first field is compared.

**Cost.** Nothing.

**Test.** `long_rows_and_rows_that_begin_like…` in `watch/tests/records.rs`, and the bug's script.
