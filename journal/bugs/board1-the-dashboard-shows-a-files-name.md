# board1: the dashboard shows a file's name

**Who found it.** The model tester `board`, on the unchanged programs of `2e17df333`.

**How it showed.** A gateway's page and `/healthz` show a file's name, with no login.

**What it takes.** Run a gateway with `--http` and `--s3`. Upload 300 kB twice under one key, which raises `sent_whole`.

**What it breaks.** P71.

**Cause, from reading that commit.** `s3/write.rs:108` puts the name in the alert, and `public_status` in `dashboard/overview.rs` does not mask it.

**Fix.** The page hid the details of four listed kinds of alert, and `sent_whole` was a fifth. It now hides every detail that an alert was raised with, but for five kinds that are listed as naming only machines. So a new kind is hidden by default. Messages to people never had details.

**Cost.** The page no longer gives the system's error for `disk_errors`. `status` on that machine does.

**Test.** `testing/known/settled/board1_*.py`.
