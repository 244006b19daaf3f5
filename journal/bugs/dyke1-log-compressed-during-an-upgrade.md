# dyke1: a log that is compressed during an upgrade loses rows

Status: replaced by [the four rules](../four-rules.md)

**Who found it.** A model that tested the operator's tools, on real processes.

**How it showed.** A gateway of `090a275` was stopped for its upgrade. Its log gained 100 rows, and was rotated to `level.csv.1.gz`. The new program saved neither those rows nor the copy, and saved an empty object at every look. `sync` exited 0, with no alert. If the earlier release had not seen the log grow, 500 rows were listed twice instead. `3246982c` doubled the rows in both cases.

**Cause.** An earlier release's cursor has no landmarks. The copy is left out in favour of the log's remnant, and a remnant is saved only for a cursor that has landmarks.

**Fix, in part.** With no landmarks there is no remnant, so the copy is saved whole. That loses no row.

**Not fixed.** The rows that were saved before are then listed twice, as they were by `3246982c`. The landmarks could be taken from the unpacked copy.

**Test.** `log_that_is_compressed_during_an_upgrade_loses_no_row` in `testing/known/settled`. `dyke1` in `testing/known/bugs` shows the rest.
