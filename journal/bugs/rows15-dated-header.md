# rows15: a header with two dates passed for a shared row

**Who found it.** A model that attacked the first fixes.

**How it showed.** S3 refused each earlier month of a log.

**Cause.** Two dated lines were taken for the first rows.

**Fix.** A dated line is a heading if the names of the columns come below it, and it has more words than the row below those.

**Test.** `a_files_first_row_comes_after_its_headings`, and the script.

**Cost.** If a first row has words, 4 kB is fetched to find it, and not 512 bytes.
