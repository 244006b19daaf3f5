# K18: a laptop's `sync` exited 0 without catching up

**Found by** earlier checks, and reproduced by a model that replayed the known issues.

**How it showed.** With three archives of eight in reach, a laptop that keeps everything lacked a confirmed write, and `sync` exited 0.

**Cause.** That its read was not certain went only into the status, as `unsure`.

**Fix.** `sync` exits 3 then.

**Test.** `a_laptop_that_hears_too_few_archives_has_not_synced`.
