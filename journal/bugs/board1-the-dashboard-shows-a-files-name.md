# board1: the dashboard shows a file's name

**Who found it.** The model tester `board`, on the unchanged programs of `2e17df333`.

**How it showed.** A gateway's page and `/healthz` show a file's name, with no login.

**What it takes.** Run a gateway with `--http` and `--s3`. Upload 300 kB twice under one key, which raises `sent_whole`.

**What it breaks.** P71.

**Cause, from reading that commit.** `s3/write.rs:108` puts the name in the alert, and `public_status` in `dashboard/overview.rs` does not mask it.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
