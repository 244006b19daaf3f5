# hub5: a follower missed a log that was compressed while its gateway was off

**Who found it.** A model that tested the core.

**How it showed.** One day's rows were only ever saved as a `.gz` file, which the follower called not text.

**Cause.** It unpacked nothing.

**What was tried.** The follower unpacked each compressed file that the gateway had found after a stop. The script passed. A model that attacked the fix
then showed that it printed every row again, in silence, for each `gzip -c log > backup.gz`, `gzip -k` or `tar czf` of such a time (mill1).
The old fault at least warns that the file was left out. So the fix was taken out.

**Fix.** `tail/packed.rs` unpacks every compressed file of a watched folder, and no longer guesses from its label whether its rows were seen. So it mends mill3 too, where the gateway was running.
A stretch that is another followed file from its start is left to that file, with a warning. It must go on to that file's end, to its own, or to the next such stretch, so two logs that only begin alike lose nothing.
A plain file leaves nothing to a compressed one, and a compressed one only to one that [came before it](lock1-lock2-compressed-files-and-their-order.md). So no order of arrival can make two files each leave a row to the other.

| What it is compared with | Why it lost, or won |
|---|---|
| Hashes of the rows that were printed | Argued only. A daily backup of a year's log outlasts any bounded memory. |
| The last parts of recent files | Argued only. A log that has grown since its backup ends with rows that the backup lacks. |
| The listing | Built first. It printed hub5's first day twice, since that log of one row had been overwritten. |
| **The listing, and the recent files of one part** | Chosen. |

**Test.** The scripts of hub5, mill3 and mill1, and `hub5_compressed_logs_of_every_kind_are_printed_once.py`.

**Cost.** Each lot of compressed files costs a listing of its station, and the first bytes of up to 1,280 files, once. Other stations' rows wait meanwhile. A backup that arrives before any of its log is printed beside it.
One that has rows beyond its log's waits for up to 75 s. A follower holds up to 256 MiB for one file, and a longer one is still left out, with a warning.
