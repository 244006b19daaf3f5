# H10: a bad sector in the catalog stopped all reads

**How it showed.** Every read by name exited 3, and `verify` mended nothing.

**Cause.** An I/O error was taken for the machine's fault, and not the file's.

**Fix.** The layer that checks pages gives `SQLITE_CORRUPT` for any read that fails, so the catalog is rebuilt and the pins are mended. It also keeps the log's index in memory, so no mapped file can end the process on a full disk.

**Test.** `a_catalog_that_the_disk_cannot_read_is_damaged`, which got another error without the fix.

**Cost.** A read error that would have passed costs a rebuild.

**Attacked.** The catalog's first sector and two sectors of the pins were made unreadable at once. `get` was right, and after `pin` the file was read with no link.
