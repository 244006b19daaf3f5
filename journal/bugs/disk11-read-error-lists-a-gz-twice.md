# disk11: a passing read error listed a log beside its `.gz`, in silence

**How it showed.** A model that tested failing disks found it. `get -r` gave 50 rows for 30.

**Cause.** When unsent data may be lost, the gateway saves the compressed copy after all, since nothing else has those rows. Nothing said that it repeats the log.

**Fix.** The copy's parts name the log, and reads warn while both are listed. Both do stay, since the gateway cannot know that the log will be read again.

**Test.** `a_compressed_copy_that_is_saved_after_a_loss_names_its_log`.

## Later

**Fix.** The copy is saved, and then merged into its log. A merge counts only once all of the log has arrived, so the gateway need not know whether it will.

**Test.** Its script in `testing/known/settled`, which failed before.
