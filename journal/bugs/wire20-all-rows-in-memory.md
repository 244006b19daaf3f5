# wire20: `tail` held every file's rows in memory at once

**How it showed.** A model that tested the connectors found it. `tail -n 100000` of forty logs took the node to 808 MiB.

**Cause.** The ends of hundreds of files were read together, however long.

**Fix.** It reads 16 MiB of ends at a time, and the same case took 108 MiB. If one file's last rows are longer than that, it finds where they begin, and reads them a second time to print them.
For 320 MB of wide rows, the peak went from 965 MiB to 108, in one run each, of a release and a debug build.

**Test.** The tester's script, `wire20_tail_holds_one_files_rows_in_memory` and `last_rows_that_are_too_long_to_hold_are_all_given`.
