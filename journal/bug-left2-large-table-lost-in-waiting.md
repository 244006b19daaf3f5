# left2: a table of over 1 MiB is lost while it waits

**Who found it.** A model that compared the known issues with what each fix had left. It is the rest of [port17](bug-port17-rows-lost-in-waiting.md).

**How it showed.** All 40,000 rows were lost behind a recording of 60 MB, with `watch_unsaved`. Behind one of 200 MB they were lost with no alert, in two runs of two. That was not traced, but fits a look that takes over ten seconds.

**Cause.** A piece that is put off stays only in the logger's file.

**Not fixed.** It would have to be copied on the card before it waits.

**Test.** Its script in `testing/known/bugs`, which is expected to fail.
