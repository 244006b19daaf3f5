# vole4: lost rows before a closing tag raise no alert

**Who found it.** The model tester `vole`, on unchanged programs.

**How it showed.** The class is WRONG. A declared log of XML keeps its closing tag after its last row. The gateway's disk is full, so 60,000 rows are seen and not saved, and `watch_unsaved` says so. While the gateway is off, the disk is cleared and the logger deletes the file. After the start there is no alert, and `sync` exits 0. The same log with no closing tag raises the alert, and `sync` exits 3. It breaks the rule of docs/WATCHING.md on seen bytes that are gone. It showed in 2 plays of 2, and the control passed. `2e17df333` has it too (1 of 1), and so has a build from before the merge `705dd2e3d` (1 of 1).

**Cause.** This is from reading, and was not traced. Each growth replaces the saved tag, so its cursor displaces a version. After a restart the name has gone, and `tell_of_missed` in `matching/remnants.rs` counts no such cursor as a log, though it was declared one. There may now be a second cause: `lacks_seen_bytes` is false whenever the unended tail is no reading, even if ended rows before it are unsaved.

**A fix to try.** Record in the cursor that it was declared a log. Let `is_no_reading` excuse only the tail itself.
