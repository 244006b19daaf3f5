# bank3: rows that get new ids are listed at each commit

Status: replaced by [the four rules](../four-rules.md)

**Found by** a model that attacked the watcher's fixes. It is a regression from quay1's fix.

**How it shows.** A script fills a table again with `insert or replace`, so each reading gets a new id. Each commit lists the database once more, with no warning. So does a `VACUUM` of a table with no key, if a column is named `primary_volts`.

**Cause.** A row's hash includes its `rowid` if the table's SQL has the letters `primary`, so no earlier row is found.

**Partly fixed.** `primary` and `unique` now count only as whole words. SQLite reserves both, so no real key is missed. That ends the second case.

**What is left.** The first case. To leave out the key where another column is `UNIQUE` was weighed, and not built. With `tips(time integer primary key, slot unique, mm)`, two days would have equal rows, and one would be hidden in silence, as in quay1. A safe fix would keep samples of rows without their keys too, and warn where only those are found. A cursor has little room for them.

**Test.** One script in each folder.
