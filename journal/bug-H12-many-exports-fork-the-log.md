# H12: many exports stop every read of a station

**How it showed.** A gateway with no link exported 48 times, and all the files were imported. Every read of that station then exited 3, for good.

**Cause.** Each export cut the outbox afresh, and so signed the same positions in a longer batch. That is a fork, and archives keep only 32.

**Fix.** The gateway remembers where the outbox ended at each export that has yet to land, and ends a batch there each time. A later export so repeats the earlier batches exactly.

**Test.** `an_export_repeats_the_batches_of_those_before_it_and_so_forks_no_log` finds one longer batch without the fix.

**Cost.** One more batch for each export that has no receipts yet. `data/files` gains `exported`.

**Still open.** A backlog that needs a cover gets a new one from each process, so exports with no node running still fork after a laptop's removal. A log that has forked 32 times already is not mended.

**Attacked.** With a laptop removed and no node running, the 33rd file was refused, and the archive raised `fork_refused`. That is the open part, and `testing/known` now plays it.
