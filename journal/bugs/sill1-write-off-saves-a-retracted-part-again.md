# sill1: write off saves a retracted part again

**Who found it.** A model that attacked the last fixes, on real processes.

**How it showed.** If a retracted part of a watched log has rotted on every archive, `write-off` on its gateway saves those rows again, and reads of the log then exit with 3.

**Cause.** It breaks P44 and P20. `Owed::write_off` adds all that is `gone` to `written_off`, which `have_losses_saved_again` has saved again whatever is retracted.

**Fix.** Files are saved again for what is [proved lost](../asking-what-is-lost.md), less the positions that the roster retracts. `write-off` has no part in it any more.

**Test.** Its script in `testing/known/settled`.
