# sluice10: a file that is larger than the stick blocks every export

**Who found it.** A model tester found it.

**How it showed.** The class is HANG, and the trigger is plain use. A gateway with no link has one film that is larger than the courier's stick. `export --up-to 8MB` writes all 21 MB of it, fails with "No space left on device", and leaves no file at all. The same happens at every visit. So the pictures that were saved after the film never leave, and nor does a small reading of a more urgent priority, or the gateway's own report. On a larger stick, `--up-to 3MB` exited 0 with a file of 21 MB. That breaks Q222, and the handbook's "For a small stick, use `export --up-to 3GB`. Whatever does not fit … comes on the next visit." It showed in 3 of 3 plays, and the control passes.
The script is `sluice10_file_larger_than_the_stick_blocks_every_export.py`.

**Cause.** `write_outbox` and `write_strays` in `crates/node/src/courier/export.rs` (lines 259 and 271) test the size only before each batch, and a large object is one batch of any size. Orders' files and patches are measured first, but objects are not. The command then drops the whole file when a write fails.

**A fix to try.** Leave out a batch that would pass the limit by much, go on with those after it, and say what was left out and how large it is. The receipts of later batches are already taken out of turn.
