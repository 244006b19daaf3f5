# W41: a log that is emptied during a restart is a conflict

**How it showed.** A logger emptied its file and wrote it again while its gateway was being restarted. Reads warned of lost rows, and S3 refused the file.

**Cause.** Since [W03](W03-rows-that-drop-out.md), any log that changed out of sight was taken for the work of a power cut or another card.

**Fix.** A cursor keeps when its file was made, and a hash up to the end of its first row, if that was synced (`watch/emptying.rs`). Another card has another file, and a power cut takes no synced row. So the same file with another first row
was emptied by its logger. A card may lie about a sync, so `watch/boot` is there while the watcher runs, and shows whether it was stopped cleanly.

**Test.** `a_log_that_its_logger_empties_while_the_gateway_restarts_reads_as_the_new_file`, with a stop and with a kill, named a rival without the fix.

**Cost.** Each part reads the first 4 kB of its file, and each start and stop writes one small file.

**What cannot be told.** A file that is deleted and made again out of sight is what a new card leaves. One that has its first row again, or an earlier time, is what a cut file or an old card leaves. Those still warn, until `settle`.

**Attacked.** It had brought back W03. A log that was cut to nothing, or to its header, under a killed gateway lost its rows in silence. So did one whose folder went away and came back with it empty, and one that a lying card lost at each power cut.

**Second fix.** Any run that did not end cleanly counts as a power cut. Even after a clean stop, the file must have a new first row already, or its logger must have been seen to overwrite it.
`a_log_that_is_emptied_out_of_sight_is_believed_only...`, which replaces the test of reboots, and `a_log_that_comes_back_empty_with_its_folder_is_unvouched` fail without it. The first test above now requires the warning after a kill.

**Its cost.** A log that is emptied under a killed gateway warns again. A lying card that loses a whole file after a clean stop, and whose logger writes again before the gateway starts, leaves just what a logger's emptying does, and reads as the new file.

**No fix is possible.** That is for a gateway that was killed. A logger on its own supply whose file is cut to nothing, and which goes on, leaves the same file, bytes and times as one that empties it. The first must warn, and the second must not.
Silence would lose rows, so both warn, until the logger next replaces the file in view, or `settle`.

**Attacked again.** Seven ways of rewriting a file in place were played after a clean stop, after a kill, and after a kill and then a clean run that watched nothing. Only a new first row after a clean stop read with no warning.
