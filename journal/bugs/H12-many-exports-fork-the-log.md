# H12: many exports stop every read of a station

**How it showed.** A gateway with no link exported 48 times, and all the files were imported. Every read of that station then exited 3, for good.

**Cause.** Each export cut the outbox afresh, and so signed the same positions in a longer batch. That is a fork, and archives keep only 32.

**Fix.** The gateway remembers where the outbox ended at each export that has yet to land, and ends a batch there each time. A later export so repeats the earlier batches exactly.

**Test.** `an_export_repeats_the_batches_of_those_before_it_and_so_forks_no_log` finds one longer batch without the fix.

**Cost.** One more batch for each export that has no receipts yet. `data/files` gains `exported`.

**The rest of it.** A backlog that needed a cover got a new one at each export, so the log still forked after a laptop's removal. The outbox now keeps each covered batch that it has exported, with its cover (`outbox/covers.rs`).
The next export repeats it, if it is the same cut and no further removal has made that cover stale. The file has a seal, so it is overwritten and deleted when its objects are released.
`an_export_repeats_the_covers_of_those_before_it_until_another_laptop_is_removed` finds another parcel with the program of 30c94f91.

It costs the card each such batch's page, and a capsule, until its receipts come. A card too full for that still exports, under a new cover. A log that has forked 32 times already is not mended.

**Attacked.** With a laptop removed and no node running, the 33rd file was refused, and the archive raised `fork_refused`.

**Attacked again.** A gateway that watched a file exported 48 times, with large objects, two removals and a dozen kills. The files were imported in a random order. All were taken, and everything read back. But the gateway refused the receipts, which is H52.
