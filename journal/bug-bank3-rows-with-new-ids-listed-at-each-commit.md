# bank3: rows that get new ids are listed at each commit

**Found by** a model that attacked the watcher's fixes. It is a regression from quay1's fix.

**How it shows.** A script fills a table again with `insert or replace`, so each reading gets a new id. Each commit lists the database once more, with no warning. So does a `VACUUM` of a table with no key, if a column is named `primary_volts`.

**Cause.** A row's hash includes its `rowid` if the table's SQL has the letters `primary`, so no earlier row is found.

**Not fixed.** The fix was kept, since the old bug hid rows and this one repeats them. Parsing the SQL would end the second case. For the first, the key could be left out where another column is `UNIQUE`.

**Test.** Its script, which is expected to fail.
