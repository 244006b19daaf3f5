# W41: a log that is emptied during a restart is a conflict

**How it showed.** A logger emptied its file and wrote it again while its gateway was being restarted. Reads warned of lost rows, and S3 refused the file.

**Cause.** Since [W03](bug-W03-rows-that-drop-out.md), any log that changed out of sight was taken for the work of a power cut or another card.

**Fix.** A cursor keeps when its file was made, and a hash up to the end of its first row, if that was synced (`watch/emptying.rs`). Another card has another file, and a power cut takes no synced row. So the same file with another first row
was emptied by its logger. A card may lie about a sync, so `watch/boot` names the boot while the watcher runs. If the machine went down under it, the emptying is believed only of a logger that has done it before.

**Test.** `a_log_that_its_logger_empties_while_the_gateway_restarts_reads_as_the_new_file`, with a stop and with a kill, named a rival without the fix. `a_log_that_is_emptied_at_each_boot_is_doubted_only_once...` has the reboots.

**Cost.** Each part reads the first 4 kB of its file, and each start and stop writes one small file.

**What cannot be told.** A file that is deleted and made again out of sight is what a new card leaves. One that has its first row again, or an earlier time, is what a cut file or an old card leaves. Those still warn, until `settle`.
A card that lies, and loses a whole file at two power cuts in a row, is taken for a logger that empties it at each boot.
