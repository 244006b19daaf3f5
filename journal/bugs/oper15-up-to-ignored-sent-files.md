# oper15: `export --up-to` ignored sent files

**Found by** a model that tested the operator's tools.

**How it showed.** `--up-to 1MB` wrote 20 MB.

**Cause.** Only the outbox was given the limit.

**Fix.** A sent file that does not fit is left out, and `export` says how many were.

**Cost.** None.

**Test.** `an_export_leaves_out_the_sent_files_that_do_not_fit_and_says_so`.
