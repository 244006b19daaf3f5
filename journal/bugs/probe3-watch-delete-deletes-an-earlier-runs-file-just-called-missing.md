# probe3: `watch-delete` deleted an earlier run's file that had just been called missing

**Who found it.** The model tester `probe`, on the unchanged programs of `2e17df333`.

**How it showed.** A file was sent while deletion was off. With deletion on, `sync` said that earlier data was missing, and the same run deleted the file.

**Cause.** For files of earlier runs, deletion heeded only what was unannounced.

**Fix.** It looks at every position that the file's cursor has had. A cursor of an earlier release may have none, and its file stays while any earlier write is missing, unfound or lost.

**Cost.** None.

**Test.** Its settled script.
