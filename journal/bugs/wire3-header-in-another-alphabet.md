# wire3: a header in another alphabet was taken for a row

**How it showed.** A model that tested files as loggers really write them found it. Each month of a log with a Russian header was said to share rows with the next, so S3 refused it. If it was written whole, it left the listing.

**Cause.** That of [gate8](gate8-daily-table-hidden.md).

**Fix.** The same.

**Test.** `a_daily_table_stays_listed_whatever_its_header_and_its_footer`, and `a_files_first_row_comes_after_its_headings`.
