# K11: a log that is taken for a file of state leaves the listing

**How it showed.** A model that tested the recorded limits found it. Five kinds of file lost rows from the listing in silence: a log that was trimmed by a fifth, one that had regrown, a daily file of one row, a short table with no times, and a recording whose header and index were rewritten.

**Cause.** The gateway's guess was believed.

**Fix.** By [the rule of leaving](../leaving-a-listing.md), the two logs that grew stay listed, with each row once.

**The other three are still versions,** and their names now warn. S3 has that warning only in a header. A daily file of one row has the bytes, times and inodes of a file of current values, so no gateway or reader can tell them apart.
The short table and the recording look just like a table of state and a picture. Listing every such file was tried: five files that changed 100 times became 500.

**Test.** `a_rolling_window_and_a_corrected_copy_are_new_versions_only_of_a_file_that_never_grew`, and `a_listing_warns_once_of_its_guesses_until_each_name_is_settled_or_declared`.

## Later

**Fix.** The short table stays listed, by the second fix of [wire2](wire2-hourly-table-taken-for-state.md). **The file of one row, and the recording with an index, are still versions that warn.** The first has no fix but a declaration.

**Test.** The case `short_rows_with_no_times` of the script.

## Why the rest has no fix

A logger that writes one dated row a day over the last, and one that writes its current values once a day, make the same calls with the same bytes. So do two recordings and two pictures whose headers and ends differ. A rule that keeps the first of a pair listed lists every state of the second, for ever. Every byte is in `ls --versions`, the name warns, and `watch-logs` cures it.

## Today

**Narrowed.** By [the rule for tables](../tables-that-stay.md), the short table stays listed again. So does a file of one row that had stood for five hours, as a daily one has. The proof above overlooked the files' times.
One row that is replaced sooner is still folded with a warning, since listing those gives 525,600 files a year for a status that is written each minute. So is the recording, which is no table.

**Test.** `one_row_a_day` and `short_rows_with_no_times` in the settled script, and `present_values_and_windows_are_versions_unless_they_stood_for_hours`. The script in `testing/known/bugs` shows the rest.

**How far it reaches today.** A table that is compressed, or is a spreadsheet or one document of JSON or XML, looks like any overwritten file when it is written anew. So does a table of one row that is replaced within five hours. Listings warn until you declare it.
