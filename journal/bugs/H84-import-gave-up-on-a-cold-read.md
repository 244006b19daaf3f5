# H84: an archive's `import` gave up when its disk had to be read

**How it showed.** A tester of the operator's tools imported on an archive a file whose objects it had already, under another cover. The first import exited 3, and the second succeeded.

**Cause.** A batch's twins have to be read before it is stored. The store does not block, so it answered that they were on their way, and the import took that for a failure. An upload waits.

**Fix.** `deliver` says so, and the import tries again when the bytes have come, for as long as it waits for any other progress (`node/courier/deliver.rs`).

**Test.** `an_archives_import_waits_for_its_own_disk` left one object undelivered without the fix.

**Cost.** None.

**Attacked.** Three archives were restarted, and each imported two exports of the same objects, made before and after a laptop's removal. Every import succeeded.
